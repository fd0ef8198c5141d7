# A column that no table has is read as the system variable of that name

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a model-run comparison of everyday statements with MySQL.

**How it showed.** Without such a column, `SELECT version FROM t` gave the server's version for each row, and
`DELETE FROM t WHERE timestamp > 0` deleted every row. MySQL gives error 1054.

**Cause.** The engine looks among the system variables for any name that it cannot resolve.

**Fix.** A plan that reads a system variable without a scope is refused if the statement has a column of that name, or if it reads
it inside a view (`compat/barevariables.go`). The plan does not tell `version` from `@@version`. So `@@name` gets its scope beside
a column of its name, and in a subquery or a view. The statements that drivers send on connecting stay as they are.

The first version missed a statement that had both, and a view whose table had lost the column.

**Test.** `TestAMissingColumnIsNoSystemVariable` and `TestAViewThatLostAColumnReadsNoSystemVariable` in `internal/sql/compat`.

**Cost.** One more walk over each statement and each plan.
