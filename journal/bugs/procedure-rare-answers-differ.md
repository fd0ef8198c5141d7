# Some rare constructs in a stored procedure answer unlike MySQL

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of stored procedures beside MySQL 9.6, after cac4094b. A comparison of 110
more procedures found the neighbours.

**How it showed.** For an `ENUM` variable that holds its second member, `v + 0` and `v = 2` gave 0. A `BIT` variable was
a number in results. An `IF` or `SET` made `FOUND_ROWS()` 1, and so did the `CALL` itself. In `HAVING`, an alias hid a
variable. No handler caught an error in `DECLARE ... DEFAULT`. A variable's collation and bounds were ignored, an
assignment that failed kept the old value, and a `SELECT ... INTO` without a row was an error.

**Cause.** A variable was read as a literal, which has no such type. Conditions and assignments run as queries. The
correction of `HAVING` replaced names while it parsed, before variables were looked for.

**Fix.** Names of variables are marked before any correction (`compat/procedurevariables.go`). A value whose type no
literal has enters the syntax as an expression. The engine takes `'2'` for the second member of a constant `ENUM`, so a
comparison gets the name or the number. Only a procedure's own queries change the counts. Each variable of a declaration
is assigned on its own, as by `SET`.

Unless it declares `utf8mb4_bin`, a text variable still yields to a column's collation. MySQL would let a database's
`_bin` win over a column that ignores case, but a Dolt database is `_bin` by default, whatever its tables were declared
with, and Dolt goes by the column.

Reading a `FLOAT(7,2)` as a decimal was tried: it then equalled no `FLOAT` column, and divided as a decimal. It now stays
a float, and is rounded only beside an exact number.

**Test.** In `internal/sql/server/procedures_test.go`: `TestAProceduresEnumHasItsNameAndItsNumber`,
`TestAProceduresTextHasItsCollation`, `TestAProceduresNumberKeepsItsBounds`, `TestOnlyAProceduresQueriesCountRows`,
`TestAProceduresVariableHidesAnAlias` and `TestAnAssignmentThatFailsGoesToTheHandlerAndLeavesNull`.

**Cost.** None.
