# The snapshot outlasts ROLLBACK TO an early savepoint, and an undone insert makes plain reads clash

- **Root:** 5
- **Grade:** 3
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** 1. After `ROLLBACK TO` a savepoint from before the first read, MySQL reads anew. 2. A transaction
that deleted a row of its own got 1213 for a plain read.

**Cause.** 2. "Absent before, absent after" counted as a lock, which has all later reads checked.

**Fix.** 2. Such a row is checked, and nothing else. 1. Unchanged, by design: the promise is that a transaction reads
the one position that `START TRANSACTION` fixed, as under MySQL's `WITH CONSISTENT SNAPSHOT`. The script asks for more,
and so still fails its first check.

**Test.** "deleting a row that the transaction inserted is no lock on what it reads next" in
`internal/sql/server/testdata/protection.txt`. It was seen to fail without the fix. "looking at a view keeps the
snapshot and the savepoints" in `isolation.txt` holds the promise in case 1.

**Cost.** None.

**Tries that failed.** Taking a new position after such a rollback broke that promise and its test.
