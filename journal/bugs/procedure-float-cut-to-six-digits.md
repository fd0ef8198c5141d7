# Each read of a procedure's `FLOAT` variable rounds it to six digits

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of stored procedures beside MySQL 9.6, after cac4094b.

**How it showed.** A sum of 500001.25 came out as 500000, and a value from a `FLOAT` column no longer found its row.

**Cause.** The variable was spelt as a client sees a `FLOAT`, and that text was read as a `DOUBLE`.

**Fix.** It is spelt in full and read as a `FLOAT`.

**Test.** `TestAProceduresFloatKeepsAllItsDigits` in `internal/sql/server/procedures_test.go`, which fails without the
fix.

**Cost.** None.
