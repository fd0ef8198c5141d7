# SELECT DISTINCT ... ORDER BY the position of an expression fails, or sorts by another column

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of generated SQL against MySQL, model-run, at 9cc68fa.

**How it showed.** Run `SELECT DISTINCT YEAR(day) AS n FROM visits ORDER BY 1`. Or `SELECT DISTINCT town + 0 AS n, day,
id, -town AS m FROM visits ORDER BY 1 LIMIT 1`. The first fails with "unable to sort: unable to find field with index 2
in row of 1 columns. This is a bug". The second has enough columns, so it sorts by another one and gives the wrong row.
`ORDER BY n` is right.

**Cause.** At 9cc68fa: go-mysql-server: sql/planbuilder/orderby.go:105 takes a position for its expression. The sort is
then put above the DISTINCT, whose rows no longer have that expression's inputs (`EXPLAIN PLAN` shows it). Read only.
`union-order-by-position` passes through the same line, but a fix in the UNION's code would not reach this.

**Fix.** A sort above a DISTINCT reads the result by its place, and a parameter is never a position (`positions.go`).

**Test.** `TestOrderByAPositionMeansThatResult` in `internal/sql/compat/names_test.go`. Its cases were seen to fail
against the program of 9cc68fa.

**Cost.** None.
