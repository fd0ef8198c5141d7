# With autocommit off, PREPARE or USE forgets a savepoint that opened the transaction

- **Root:** 5
- **Grade:** 2
- **State:** fixed

**Found by** a review of the code, model-run, at 9cc68fa.

**How it showed.** `ROLLBACK TO` got 1305, and `COMMIT` saved what it should have undone.

**Cause.** `PREPARE` and `USE` ended a transaction that had only savepoints.

**Fix.** They run in a transaction of their own beside it. So does `SHOW`, which used to fix the position when
`autocommit` was 0.

**Test.** "PREPARE and USE keep a savepoint that opened the transaction" in `internal/sql/server/testdata/prepared.txt`.
It was seen to fail without the fix.

**Cost.** None.
