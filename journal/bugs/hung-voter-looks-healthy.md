# The status is healthy while the disk of a voter hangs

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** After 30 s the status said "No problems". The restart of another voter then stopped all writes.

**Cause.** Only a write that failed became a finding.

**Fix.** Every role says `disk` once a write or sync has taken 5 s. See [A disk that hangs](../a-disk-that-hangs.md).

**Test.** `TestEveryRoleSaysThatItsDiskHangsAndGoesOnReading`, in `test/faults`.

**Cost.** On that page.
