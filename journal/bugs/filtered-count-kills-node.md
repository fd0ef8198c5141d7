# A condition on a table's COUNT(*), through a derived table, a WITH or a view, ends the node

- **Root:** 9
- **Grade:** 1
- **State:** fixed

**Found by** a test of generated SQL against MySQL, model-run, at 9cc68fa.

**How it showed.** `SELECT n FROM (SELECT COUNT(*) AS n FROM roads) totals WHERE n > 1` overflowed the stack.

**Cause.** go-mysql-server puts the row count under an alias that has the id of the column inside it. Its rules that
move conditions follow a column to its alias by that id, and so never end.

**Fix.** Those rules are off, since `internal/sql/compat/planner.go` moves conditions itself.

**Test.** `TestAConditionOnTheCountOfATable` in `internal/sql/compat/countedtable_test.go`. It was written after the
rules were turned off, and was not run without that.

**Cost.** None.

**Tries that failed.** Dropping the alias also works, but changes plans that the engine's suite expects, and is not
needed.
