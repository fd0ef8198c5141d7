# `CREATE TABLE ... LIKE` drops the checks of a table that has a virtual column

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** The copy took a row that broke the `CHECK`.

**Cause.** The engine's `LIKE` finds no checks in such a table.

**Fix.** `LIKE` copies the stored definition. See [alter-drops-constraint](alter-drops-constraint.md).

**Test.** `TestACopyOfATableWithAVirtualColumnKeepsItsChecks` in `internal/sql/compat/rarevalues_test.go`. It was seen
to fail against the program of 9cc68fa.

**Cost.** None.
