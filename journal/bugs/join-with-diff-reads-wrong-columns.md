# A join of dolt_diff() with a table reads the diff's columns for the table's, so a DELETE of what changed removes every row

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** a test of outside test suites beside MySQL, model-run, at 9cc68fa.

**How it showed.** One of three roads has changed since the tag `v1`. Run `DELETE tiles FROM dolt_diff('v1', 'main',
'roads') d JOIN tiles ON tiles.road = d.to_id`. Or `SELECT s.id FROM dolt_diff(...) d JOIN signs s ON s.road = d.to_id`,
the same with `LEFT JOIN`, or `WHERE to_id IN (SELECT road FROM signs)`. All three tiles are deleted, with no error. The
join gives no row. The `LEFT JOIN` shows the road's key, 2, as the sign's. The `IN` gives its row three times.
`dolt_diff_stat` does the same.

**Cause.** At 9cc68fa: internal/sql/engine/tablefunction.go:77 gives the planner an ordinary table that has no column
numbers. go-mysql-server numbers only its alias, and then asks the table for them
(sql/analyzer/fix_exec_indexes.go:711). So the function counts as no columns, and those of the next table are sought at
the start of the row.

**Fix.** The table under an alias is given the alias's ids (`tableids.go`).

**Test.** `TestAJoinTellsTheColumnsOfATableFunction` in `internal/sql/compat/planner_test.go`. It was not run without
the fix. The bug's script was.

**Cost.** None.
