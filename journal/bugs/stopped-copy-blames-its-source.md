# A node that stops during a copy reports an outage of its source

- **Grade:** 3
- **State:** fixed

**Found by** `TestALongCopyIsShared`, once, under the race detector on busy cores. It was never released.

**Cause.** Stopping also drops the node's [volumes](../a-copy-in-volumes.md). A copy that noticed that first returned the dropped volume as its error, and not the stop.

**Fix.** A copy whose context has ended returns that.

**Test.** That test demands the error, but meets this order only by chance.
