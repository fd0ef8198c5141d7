# An empty table shows its neighbour's row length

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run comparison with MySQL 9.6, at 10173b19.

**How it showed.** `AVG_ROW_LENGTH` was that of the last listed table with rows.

**Cause.** The engine keeps the variable from one table to the next.

**Fix.** It is 0 for a table without rows.

**Test.** `TestAnEmptyTableHasRowsOfNoLength` in `internal/sql/compat`.
