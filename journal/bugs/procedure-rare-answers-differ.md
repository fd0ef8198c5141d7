# Some rare constructs in a stored procedure answer unlike MySQL

- **Root:** 7
- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of stored procedures beside MySQL 9.6, after cac4094b.

**How it showed.** For an `ENUM` variable that holds its second member, `v + 0` and `v = 2` give 0. The known issue
lists four more differences.

**Cause.** A variable is read as a literal, which for an `ENUM` is its text and for a `BIT` its number. Conditions and
assignments run as queries, which `FOUND_ROWS()` counts. An error in a declaration ends the call. The cause in `HAVING`
was not looked for.

**Fix.** None, and none was tried. An `ENUM` needs a typed value in the syntax, which no cast gives.

**Test.** `TestAProceduresEnumHasItsNumber` in `internal/sql/server/procedures_test.go`, an expected failure. The other
four have no test.

**Cost.** None.

**Known issue.** In a stored procedure, an `ENUM` variable is only its text, so `v + 0` and `v = 2` give 0, and a `BIT`
variable is a number in results. An `IF` or `SET` between a `SELECT` and `FOUND_ROWS()` makes that 1. In `HAVING`, an
alias hides a variable of its name. No handler catches an error in `DECLARE ... DEFAULT`. Compare an `ENUM` by its text,
read `FOUND_ROWS()` at once, name aliases unlike variables, and assign with `SET`.
