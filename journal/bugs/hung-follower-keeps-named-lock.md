# A follower whose disk hangs keeps a named lock

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** A session's client had left, but its statement waited for the disk, so nobody got its lock.

**Cause.** The line went on pinging.

**Fix.** A follower whose disk hangs closes the lines of its locks, and gives none out.

**Test.** `TestAFollowerWhoseDiskHangsLosesItsTurnsAndLocks`.

**Cost.** Its other sessions' locks are void too.
