# `LOAD DATA ... SET x = DEFAULT` fails

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of writes, as a lead, at 41a8bc7, and then a comparison with MySQL 9.6.

**How it showed.** It got error 1105, about a placeholder.

**Cause.** The word was evaluated as an expression.

**Fix.** Such a column counts as one that the statement gives no value. If it also takes a field, the statement gets
error 1235.

**Test.** `TestLoadDataSetsAColumnToItsDefault` in `internal/sql/server/load_test.go`, which fails without the fix.

**Cost.** None.
