# A merge stores a row whose formula or check divides by zero, which `INSERT` refuses

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** a model-run test of leads from earlier tests, at cffe5d5.

**How it showed.** With `g AS (1 / (a - b))`, one branch set `a` to 3 and the other `b`. The merge stored NULL.

**Cause.** Strict mode made errors of such warnings only by the kind of statement, and a merge is a `CALL`.

**Fix.** While a merge evaluates the formulas and checks of a row that it has put together, such a warning is a clash.

**Test.** `TestAMergeRefusesADivisionByZeroAsAnInsertDoes` in `internal/sql/compat/mergedvalues_test.go`, which fails
without the fix.

**Cost.** After a change of schema, a merge evaluates the formulas of each changed row once more.
