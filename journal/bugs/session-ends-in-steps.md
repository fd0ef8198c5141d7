# A read lock whose connection has ended still fails a reader

- **Grade:** 3
- **State:** fixed

**Found by** loops of the tests beside load, at 55d2a0c8.

**How it showed.** `TestAReadLockEndsWithItsConnection` failed once in about 100 runs: a snapshot that began after `KILL` of the lock's holder
had returned got error 1213. `TestAWorkerThatHasReadPastALockIsToldIfTheHolderDisconnects` failed as often: a worker got that error twice.

**Cause.** Others learnt of a session's end before it was complete. `KILL` returned before the session had released anything. And a lock was
marked as abandoned while it was still in the list that each new statement consults.

**Fix.** Both come last now.

**Test.** `TestKillReturnsOnlyOnceTheConnectionHoldsNothing` in `internal/sql/server`, and
`TestALockIsNotAbandonedWhileANewStatementCanFindIt` in `internal/sql/engine`. Each failed 10 times of 10 without the fix.
The tests of the worker have gone since: it is now [refused whatever becomes of the lock](parallel-dump-still-torn.md).

**Cost.** None.
