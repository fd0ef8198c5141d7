# `NOW()` stands still in a stored procedure

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of stored procedures beside MySQL 9.6, after cac4094b.

**How it showed.** An elapsed time was 0, and a loop that waited for a deadline never ended. 9cc68fa was right.

**Cause.** Each statement ran with the time at which the `CALL` had begun.

**Fix.** Each takes the time anew.

**Test.** `TestEachStatementOfAProcedureHasItsOwnTime` in `internal/sql/server/procedures_test.go`, which fails without
the fix.

**Cost.** None.
