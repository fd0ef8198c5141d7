# A second change of leader hides that the first one missed a read lock

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the fix of [parallel-dump-still-torn](parallel-dump-still-torn.md), at b3b4b5ef.

**How it showed.** The second of three leaders never heard of the lock, and let a worker read past it. `UNLOCK TABLES` passed.

**Cause.** A new leader that heard of a lock in time vouched for all earlier terms.

**Fix.** A leader says only whether it has itself answered that program elsewhere, and gives its term. The lock counts as missed if a term lies in between.

**Test.** `TestUnlockingFailsIfALeaderNeverHeardOfTheLock`, seen to fail.

**Cost.** None, since [a split vote](split-vote-fails-sound-dump.md) no longer counts.
