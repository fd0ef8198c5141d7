# `DROP INDEX` also drops an index on an expression that once had the name

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a model-run comparison with MySQL 9.6 at adbe729a, which followed a lead about indexes without a name.

**How it showed.** A unique index on `(a + 1)` was renamed from `i` to `j`. Another index `i` was made and dropped, and `j` was gone too,
so the table took duplicates. Three faults beside it gave errors: a new index on an expression could not take the old name (1060), nor
could a second one go without a name (1060), and a unique one could not be added to rows with a virtual column (1815).

**Cause.** The engine keeps an expression in a hidden column that it names after the index, and drops by that name. It names an unnamed
index after that column. For a unique index it also reads all rows, with formulas that it has not resolved.

**Fix.** A rename or a drop of an index names each hidden column after the index that has it, which also mends what Dolt or an earlier
release has renamed. An unnamed index gets MySQL's name before the engine sees it. The engine is shown no rows, since the table has
tested them itself.

**Test.** `TestARenamedIndexOnAnExpressionLeavesItsOldNameFree` and `TestIndexesOnExpressionsAreNamedAsInMySQL` in
`internal/sql/compat/tableexpressions_test.go`. Both fail without the fix.

**Cost.** None.
