# LIMIT ? with NULL is an internal error, which rolls a write's transaction back

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of drivers and SQL beside MySQL 9.6, at 49fb151c.

**How it showed.** Error 1815, also from `NTILE(?)`.

**Cause.** The value reached the engine unchecked.

**Fix.** A parameter that counts rows is converted before the statement is planned. NULL in a `LIMIT` is 0, as in MySQL,
and a negative count gets error 1210.

**Test.** `TestAParameterThatCountsRowsIsCheckedFirst` in `internal/sql/server/parameters_test.go`.

**Cost.** None.
