# A number that is bound to ORDER BY ? sorts by the column at that position

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** Prepare `SELECT id, v FROM t ORDER BY ?, id LIMIT 1`, and execute it with the integer 2. The row with
the least `v`. With 7, error 1054. As a text, `PREPARE` of it fails with "bind variable not provided".

**Cause.** At 9cc68fa: go-mysql-server, sql/planbuilder/orderby.go:81 and :193, puts the bound value in before it looks
for a position.

**Fix.** A sort above a DISTINCT reads the result by its place, and a parameter is never a position (`positions.go`).

**Test.** `TestOrderByAPositionMeansThatResult` in `internal/sql/compat/names_test.go`. Its cases were seen to fail
against the program of 9cc68fa.

**Cost.** None.
