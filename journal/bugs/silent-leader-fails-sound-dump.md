# Snapshots and dumps fail when the leader falls silent

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fix of [parallel-dump-still-torn](parallel-dump-still-torn.md), at b3b4b5ef.

**How it showed.** A new leader served after 0.4 s, yet consistent snapshots got error 1297 after 5 s, and `UNLOCK TABLES` error 1213.

**Cause.** The call stayed with the old leader, so the lock reached the new one late.

**Fix.** The call ends when the lead changes. A late lock counts as missed only if its program has asked from another node.

**Test.** `TestADumpOnOneNodeOutlastsALeaderThatFallsSilent`, seen to fail in 3 of 4 runs.

**Cost.** None.
