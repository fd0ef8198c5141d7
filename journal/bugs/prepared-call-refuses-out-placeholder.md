# A prepared `CALL` refuses a placeholder for an `OUT` parameter

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of stored procedures.

**How it showed.** `CALL p(?)` got error 1414 if the parameter was `OUT` or `INOUT`, so MariaDB's JDBC driver could not
run a `CallableStatement`. 9cc68fa ran it, and dropped the value.

**Cause.** Only a user variable could take the value.

**Fix.** `EXECUTE ... USING` assigns its variables. In the binary protocol the values follow as a result of their own,
as in MySQL, if the client has `CLIENT_PS_MULTI_RESULTS`. MariaDB's driver 2.7 then answered as it does with MySQL 9.6.

**Test.** `TestAPreparedCallSendsItsOutParameters` and `TestExecuteGivesOutParametersToItsVariables` in
`internal/sql/server/procedures_test.go`.

**Cost.** The greeting offers one more capability.
