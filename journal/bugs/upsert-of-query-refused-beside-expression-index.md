# INSERT ... SELECT ... ON DUPLICATE KEY UPDATE fails on a table with an index on an expression

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** comparing statements with MySQL 9.6, model-run.

**How it showed.** It got error 1054 for the column `!hidden!functional_index`.

**Cause.** The engine adds an assignment to the hidden column, and then its own validation refuses it.

**Fix.** That rule sees only the assignments that the statement has, in `compat/writes.go`.

**Test.** `TestAComputedColumnHidesNoKeyOrderAndStopsNoUpsert` in `internal/sql/compat/storedconversions_test.go`. It
was seen to fail on the code of 66ac8b7.

**Cost.** None.
