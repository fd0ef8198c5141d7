# A cold read never ends while the disk of its cache hangs

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** A read by key at a replica with `keep` had no answer after 40 s, even with a limit of 2 s. The relay had given the chunk.

**Cause.** The reader wrote the chunk to the cache first. The cache also made files under the lock that the status needs.

**Fix.** Chunks go to the cache through a bounded queue, and no call to the disk is made under that lock. See [A disk that hangs](../a-disk-that-hangs.md).

**Test.** `TestNoOfferWaitsForADiskThatHangs` in `internal/replication/diskcache`, and `TestEveryRoleSaysThatItsDiskHangsAndGoesOnReading` in `test/faults`.

**Cost.** On that page.
