# A user who is shut out keeps its named locks

- **Root:** 3
- **Grade:** 2
- **State:** fixed

**Found by** a test of users, grants, protections and the Dolt connectors, model-run, at 9cc68fa.

**How it showed.** `RELEASE_LOCK` gave 1045, pings were answered, and the lock stayed for as long as the pool kept the
connection.

**Cause.** Statements were refused, but nothing ended the session.

**Fix.** A session that has taken a lock is closed within a second of losing its user. A ping of any such session fails.

**Test.** `TestAUserWhoIsShutOutLosesItsNamedLocks` in `test/operations/rights_test.go`. It fails on the program of
9cc68fa.

**Cost.** None.
