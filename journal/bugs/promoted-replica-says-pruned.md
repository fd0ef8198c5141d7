# A promoted replica answers 410 for the log that it is copying

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes, at d7880a28. It came with [the copy of the relays'
history](promoted-replica-prunes-relays.md), and is in no release.

**How it showed.** A consumer was told that its position was pruned. Moments later the same request succeeded.

**Cause.** A primary that was ready counted as having all that it could get.

**Fix.** The replica [keeps its log](promoted-replica-strands-relay.md). While a voter copies from a relay, or in its first 10 s
expects one, its feed answers 503 for what it lacks, and `undo` waits.

**Test.** `TestAPromotedReplicaCanServeARelayThatWasDownThroughout` in `test/operations`, seen to fail without the fix.

**Cost.** None.
