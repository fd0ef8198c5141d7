# A user variable turns an ENUM or a SET into its number, and a DATE into a DATETIME(6)

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** A road has `kind` `'street'` (an `ENUM`), `access` `'bike,foot'` (a `SET`) and `built` `2020-01-02`
(a `DATE`). Read them with `SELECT ... INTO @kind, @access, @built`, or `SET @kind = (SELECT ...)`. Insert the variables
into another table, whose `ENUM` has another order and whose other columns are texts. `'path'`, `'6'` and `'2020-01-02
00:00:00.000000'`, with no warning. `SELECT @kind` gives 2.

**Cause.** At 9cc68fa: `internal/sql/engine/set.go:39` and `:83` guess the variable's type from the Go value
(`ApproximateTypeFromValue`), as go-mysql-server's `INTO` does, so the expression's SQL type is lost.

**Fix.** An ENUM, a SET, a date, a time or a document is cast to its text on the way into a user variable
(`uservariables.go`).

**Test.** `TestAUserVariableHoldsAValueAsItIsShown` in `internal/sql/compat/uservariables_test.go`. Its cases were seen
to fail against the program of 9cc68fa.

**Cost.** None.
