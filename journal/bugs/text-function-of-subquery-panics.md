# CONCAT of a view's column and a subquery gives error 1815 if it has no alias

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** a test of generated SQL against MySQL, model-run, at 9cc68fa.

**How it showed.** `everyone` is a view. Run `SELECT CONCAT(name, (SELECT name FROM users WHERE id = 1)) FROM everyone`.
Or use LEAST, or a derived table. "internal error; the transaction was rolled back: StrExpr.Children should never be
called". With a WHERE, or on the table itself, it is answered.

**Cause.** At 9cc68fa: go-mysql-server names the column by putting a stand-in for the subquery into the expression
(sql/plan/str_expr.go:13). internal/sql/compat/formula.go:388 asks the stand-in for its coercibility, which panics.

**Fix.** `coercibilityOf` asks no stand-in for its collation.

**Test.** `TestATextFunctionTakesASubquery` in `internal/sql/compat/names_test.go`. Its cases were seen to fail against
the program of 9cc68fa.

**Cost.** None.
