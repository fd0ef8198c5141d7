# Under READ COMMITTED, JDBC commits half a transaction with no exception

- **Root:** 5
- **Grade:** 1
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** JDBC took the 1213 of a prepare for "cannot be prepared", and committed the second half of a
transfer.

**Cause.** Preparing ran as a statement of the transaction, so it moved it, met its clash, and used up the error of an
old one.

**Fix.** A statement is prepared in a transaction of its own, unless the client's has a position that stays anyway. It
never takes the report of a lost transaction. See [the design](../one-state-for-a-transaction.md).

**Test.** `TestPreparingMeetsNoClash` and `TestPreparingDoesNotUseUpTheErrorOfAnOldTransaction` in
`internal/sql/server/lost_test.go`. It was seen to fail without the fix.

**Cost.** None.
