# A text in a user variable loses its collation

- **Root:** 6
- **Grade:** 2
- **State:** open

**Found by** a model-run comparison with MySQL, during [a fix](json-text-in-subquery-overrides-collation.md). It is older than
that fix.

**How it showed.** Under `utf8mb4_0900_ai_ci`, after `SET @v = 'red'`, `SELECT @v = 'RED'` and `SELECT name = @v` gave 0 for
MySQL's 1. Nine conditions of `SELECT`, `UPDATE` and `DELETE` with that variable agreed with MySQL.

**Cause.** The engine takes a variable's type from its Go value.

**Fix.** None, and none was tried. `SET` (`engine/set.go`) and `SELECT ... INTO`
would have to store the type of the expression.

**Test.** `TestAVariableKeepsItsCollation` in `internal/sql/compat`, with expected failures.

**Cost.** None.

**Known issue.** A text in a user variable has the default collation, whatever it had before. So among a query's results `name =
@v` and `@v = 'RED'` heed case, where MySQL may not. A `WHERE` on a column goes by the column's collation. Write `@v COLLATE ...`.
