# A table is dumped with mariadb-dump, and the dump is loaded again

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run review of the release, at 9cc68fa.

**How it showed.** A table with an `ENUM` default or an index on an expression did not load again, or had another
default.

**Cause.** The engine prints such a default as a number, and plans such an index only for a table that exists.

**Fix.** Defaults are printed as their members, and `CREATE TABLE` adds such indexes in further steps.

**Test.** `TestWhatShowCreateTablePrintsMakesTheSameTable` in `internal/sql/compat/showcreate_test.go`, and
`TestATableIsCreatedWithItsIndexesOnExpressions` in `internal/sql/compat/tableexpressions_test.go`. The test as a whole
was seen to fail on the code of 9cc68fa.

**Cost.** None.
