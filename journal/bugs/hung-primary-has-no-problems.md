# The status is healthy while no primary can write

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** With the disk of a lone primary frozen, every write got error 1180, and the status ended with 0.

**Cause.** Only a write that failed became a finding.

**Fix.** Every role says `disk` once a write or sync has taken 5 s. See [A disk that hangs](../a-disk-that-hangs.md).

**Test.** `TestEveryRoleSaysThatItsDiskHangsAndGoesOnReading`, in `test/faults`.

**Cost.** On that page.
