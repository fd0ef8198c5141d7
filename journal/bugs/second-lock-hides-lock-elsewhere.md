# A second read lock of a program lets its dump across nodes be torn

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the fix of [parallel-dump-still-torn](parallel-dump-still-torn.md), at b3b4b5ef.

**How it showed.** The process held any read lock on the worker's node too. The worker then read past its own lock.

**Cause.** A snapshot that shared a lock of its node did not ask for those elsewhere.

**Fix.** Only a lock's own holder does not ask.

**Test.** `TestALockOnTheWorkersNodeHidesNoneElsewhere`, seen to fail.

**Cost.** One process cannot open the workers of two dumps at different positions at once.
