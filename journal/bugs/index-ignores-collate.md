# On an indexed column, `= 'text' COLLATE ...` ignores the collation, so a search misses rows and a DELETE removes too many

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** a test of outside test suites beside MySQL, model-run, at 9cc68fa.

**How it showed.** An indexed column of the default collation has 'Ashby', 'ashby' and 'Brill'. Select `WHERE name =
'ashby' COLLATE utf8mb4_0900_ai_ci`. Or `DELETE ... WHERE name <> 'ashby' COLLATE utf8mb4_0900_ai_ci`. Or, on a column
that ignores case, select `= 'ashby' COLLATE utf8mb4_0900_bin`. The first finds only 'ashby'. The `DELETE` also removes
'Ashby'. The third finds both. `IN`, `BETWEEN` and `UPDATE` go wrong likewise. Without the index all are right.

**Cause.** At 9cc68fa: The planner makes a range of the index from the constant, under the column's collation, and drops
the condition (seen in `EXPLAIN PLAN`). internal/sql/compat/searchequality.go:43 guards only a comparison of two
columns, and only against rows too many.

**Fix.** A comparison under another collation than its column's makes no range of an index. A COLLATE is no longer
folded into a literal, and one in a list holds for the whole list.

**Test.** `TestACollateClauseHoldsOnAnIndexedColumn` in `internal/sql/compat/comparednumbers_test.go`. Its cases were
seen to fail against the program of 9cc68fa.

**Cost.** Such a condition scans, as in MySQL.
