# ORDER BY a position does not sort a UNION whose first SELECT has a constant there

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** trying public bug reports on other systems, model-run, at 9cc68fa.

**How it showed.** `SELECT 'b', id FROM b UNION ALL SELECT 'a', id FROM a ORDER BY 1, 2`. Or `SELECT 1000 UNION SELECT 1
ORDER BY 1`. Or name one column twice: `SELECT id, id FROM a UNION ALL SELECT id, v FROM b ORDER BY 2 DESC LIMIT 1`. b1,
a1, b2, a2; then 1000, 1; then (2, 2). With `LIMIT` these are the wrong rows. With an alias on that column all are
right.

**Cause.** At 9cc68fa: go-mysql-server: sql/planbuilder/set_op.go:83 and orderby.go:105 sort by the first SELECT's
expression, and not by the union's column. internal/sql/compat/setoplimit.go and setoptypes.go do not correct it.

**Fix.** The casts and the ORDER BY of a set operation find each column by its place, and never by its name
(`setoptypes.go`, `positions.go`).

**Test.** `TestASetOperationKnowsItsColumnsByPlace` in `internal/sql/compat/setoptypes_test.go`. Its cases were seen to
fail against the program of 9cc68fa.

**Cost.** None.
