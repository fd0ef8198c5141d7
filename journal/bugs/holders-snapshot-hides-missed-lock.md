# A holder that opens a snapshot itself is not told that the leader missed its lock

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the fix of [parallel-dump-still-torn](parallel-dump-still-torn.md), at b3b4b5ef.

**How it showed.** The lock's node was paused during a change of leader. A worker on another node read past the lock, and `UNLOCK TABLES` passed.

**Cause.** A lock that only its holder had used on its node counted as one without workers.

**Fix.** That holds only for a table lock now, whose workers then stay among the open cases of that bug.

**Test.** `TestUnlockingFailsIfALeaderNeverHeardOfTheLock`, seen to fail.

**Cost.** A lone holder of a global lock gets error 1213 if the leader is out of reach at its `UNLOCK TABLES`.
