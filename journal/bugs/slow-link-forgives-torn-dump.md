# A roll call that arrives late forgives a worker that read past the lock

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the roll call of [parallel-dump-still-torn](parallel-dump-still-torn.md), at 431789e5. No release has it.

**How it showed.** A replica's link took 7 s each way. A worker there read an older position than the lock's, and `UNLOCK TABLES` passed.

**Cause.** A node took all reads before the first roll call of a lock for earlier work. That call could arrive after the lock was granted.

**Fix.** A first call counts only if the leader took the node's answer before the call ended, and the holder had the outcome before it granted the lock.
Otherwise the reads are judged by their ages, which delays can only make look younger.

**Test.** `TestARollCallThatArrivesLateForgivesNoWorker`, seen to fail.

**Cost.** None.
