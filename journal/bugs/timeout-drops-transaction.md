# Under READ COMMITTED, a SELECT that times out or is killed drops the transaction, and COMMIT then says OK

- **Root:** 5
- **Grade:** 1
- **State:** fixed

**Found by** a review of the code, model-run, at 9cc68fa.

**How it showed.** A `SELECT` got 3024 or 1317, the 200,000 rows before it were gone, and `COMMIT` answered OK.

**Cause.** `Advance` finished the transaction on any error while it moved the edits to the new head, and the text that
said so was then replaced.

**Fix.** `Advance` is all or nothing: only a clash ends the transaction. A statement's error gets its final form before
it decides the fate of the transaction. See [the design](../one-state-for-a-transaction.md).

**Test.** `TestAStoppedReadLeavesAReadCommittedTransactionWhole` in `internal/sql/server/lost_test.go`. It was seen to
fail without the fix.

**Cost.** None.
