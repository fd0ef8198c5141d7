# A disk that is always slow counts as hung once a minute

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [the fix for hung disks](../a-disk-that-hangs.md).

**How it showed.** With every sync at 6 s, a follower's writes got error 1297 now and then, and its locks were void.

**Cause.** Only a call as slow as the slowest renewed that record, so it lapsed under a call in flight.

**Fix.** The watch keeps the slowest call of the present minute and of the last.

**Test.** `TestAWatchTellsAHungDiskFromASlowOne`, in `internal/base/disk`.

**Cost.** None.
