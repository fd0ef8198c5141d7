# TRUNCATE of a view empties the whole table under it, also the rows that the view does not show

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** `roads` has one draft and two published rows. `CREATE VIEW draft_roads AS SELECT * FROM roads WHERE
state = 'draft'`. Run `TRUNCATE TABLE draft_roads`. OK, and `roads` is empty on every node. Views with GROUP BY or LIMIT
do the same. For a view that joins two tables, one of them is emptied.

**Cause.** At 9cc68fa: go-mysql-server, sql/plan/truncate.go:56, takes the first table anywhere below the view.
internal/sql/engine/gatekeeper.go:122 lets the plan through.

**Fix.** TRUNCATE of a view gets error 1146 (`unconsumed.go`).

**Test.** `TestAClauseThatNothingReadsIsRefused` in `internal/sql/compat/querysyntax_test.go`. Its cases were seen to
fail against the program of 9cc68fa.

**Cost.** None.
