# The global read lock is not taken under table locks, and misses a table called dual

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of what a read lock covers, on the real programs and beside MySQL 9.6.

**How it showed.** After `LOCK TABLES`, `FLUSH TABLES WITH READ LOCK` answered OK and locked nothing. A worker's consistent snapshot then read later writes,
and nobody got an error. Under an overtaken global lock, a table called `dual` could still be read.

**Cause.** The statement was skipped if the session had any lock, which is right only if that is the global one. And the test of whether a statement
reads data left out that name, though the parser has dropped `FROM DUAL` by then.

**Fix.** Error 1192, as in MySQL (`sql/engine/boundaries.go`). Every named table counts as data (`isolation.go`).

**Test.** `TestTheGlobalLockIsRefusedUnderTableLocks`, and a row of `TestAnOvertakenGlobalLockRefusesEachReadOfItsAccount`. Both were seen to fail.

**Cost.** None for a program that works with MySQL.

**Mended later.** A write could show what it had read past the lock, by `RETURNING` or `LAST_INSERT_ID(v)`. It is now refused as a read is. And a
`LOCK TABLES` with a `WRITE` in it covered nobody. Its `READ` locks now refuse the account's consistent snapshots once they are overtaken:
`TestAReadLockBesideAWriteLockCoversItsAccountsSnapshots`. Such a lock tells no other node.
