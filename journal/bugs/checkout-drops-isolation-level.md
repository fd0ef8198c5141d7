# `dolt_checkout` uses up the level that `SET TRANSACTION` asked for

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of transactions, at 49fb151c.

**How it showed.** After `SET TRANSACTION ISOLATION LEVEL SERIALIZABLE` and a checkout, `active_branch()` or a minimum
epoch, the next transaction was `REPEATABLE READ`, and a write skew committed.

**Cause.** Any statement that opened a view counted as the next transaction.

**Fix.** Only an explicit transaction counts, or one in which a statement has succeeded in using a table.

**Test.** `only a transaction that uses a table, or is begun, uses up SET TRANSACTION`, in
`internal/sql/server/testdata/replays.txt`.

**Cost.** None.
