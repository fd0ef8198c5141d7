# Error 1815 in a SELECT drops the transaction's earlier writes, and the later ones are then autocommitted

- **Root:** 5
- **Grade:** 1
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** After error 1815 in a `SELECT`, the earlier half of a transfer was gone and the later half was
autocommitted.

**Cause.** A panic ended the transaction, and only the text of the error said so.

**Fix.** A query that panics fails alone. After a panic in any other statement, every statement gets 1213 until the
client ends the transaction. See [the design](../one-state-for-a-transaction.md).

**Test.** `TestAPanicDoesNotSplitATransaction` in `internal/sql/server/lost_test.go`. It was seen to fail without the
fix.

**Cost.** None.
