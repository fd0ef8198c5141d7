# SELECT DISTINCT with ORDER BY a position sorts by another column, or fails

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of outside test suites beside MySQL, model-run, at 9cc68fa.

**How it showed.** `SELECT DISTINCT km * 1000 AS metres, lanes, name FROM roads ORDER BY 1 DESC LIMIT 2`. Or `SELECT
DISTINCT YEAR(opened) AS y FROM roads ORDER BY 1`. The first gives the roads of 90 and 5 km, with no error: it has not
sorted by `km`. The second gives error 1105, "unable to find field with index 5 in row of 1 columns".

**Cause.** At 9cc68fa: go-mysql-server: for a position, sql/planbuilder/orderby.go:105 sorts by the whole aliased
expression, and factory.go:210 moves that sort above the `DISTINCT`. There the expression is computed again, from the
result's columns at the table's places. internal/sql/compat/distinct.go does not correct it. Read, and seen in `EXPLAIN
PLAN`. It needs no `UNION`, unlike `union-order-by-position`.

**Fix.** A sort above a DISTINCT reads the result by its place, and a parameter is never a position (`positions.go`).

**Test.** `TestOrderByAPositionMeansThatResult` in `internal/sql/compat/names_test.go`. Its cases were seen to fail
against the program of 9cc68fa.

**Cost.** None.
