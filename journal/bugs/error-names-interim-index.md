# Error 1553 names the index `relaychain interim 1`

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of `ALTER TABLE`.

**How it showed.** `DROP INDEX k, ADD INDEX i (b)` was rightly refused where a foreign key needs `k`, but the error named
an index that the user had never made.

**Cause.** The result is judged at the drop of the [interim index](counter-and-key-in-one-alter-refused.md).

**Fix.** The error names the dropped index that the interim one stands for (`AlterPlan.Restate` in
`compat/alterinterim.go`).

**Test.** `TestAnAlterKeepsTheIndexesThatForeignKeysNeed` in `internal/sql/compat/alterorder_test.go`.

**Cost.** None.
