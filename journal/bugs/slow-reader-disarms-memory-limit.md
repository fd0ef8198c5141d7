# One client that pauses disarms `memory_limit`

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of nodes under a cap on memory, at 49fb151c.

**How it showed.** A client paused in a sorted result of 20 MB. Then 300 sorts of 6 MB killed the node, and none was stopped.

**Cause.** The heaviest statements are stopped first. That one was blocked on its socket, so it stayed the heaviest for ever.

**Fix.** A stopped statement that waits for its client is passed over, and that client is cut off after 2 s.

**Test.** `TestAClientThatPausesInALargeResultShieldsNoOtherStatement` in `internal/sql/server`, seen to fail without the fix.

**Cost.** Such a client loses its connection, where it would have got error 3170.
