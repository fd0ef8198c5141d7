# A column that no table has is read as the system variable of that name

- **Root:** 6
- **Grade:** 2
- **State:** partly fixed

**Found by** a model-run comparison of everyday statements with MySQL.

**How it showed.** Without such a column, `SELECT version FROM t` gave the server's version for each row, and
`DELETE FROM t WHERE timestamp > 0` deleted every row. MySQL gives error 1054.

**Cause.** The engine looks among the system variables for any name that it cannot resolve.

**Fix.** A plan that reads a system variable is refused if the statement has that name only as a column (`compat/barevariables.go`). The plan
does not tell `version` from `@@version`. Giving every `@@name` an explicit scope would, but it would touch each statement that drivers send
on connecting.

**Known issue.** A statement that has both `@@name` and a missing column of the same name, itself or in a view, still reads the variable for
the column. So does a view that was made with such a column by Dolt or an earlier release. Write the column with its table.

**Test.** `TestAMissingColumnIsNoSystemVariable` in `internal/sql/compat`.

**Cost.** One more walk over each plan.
