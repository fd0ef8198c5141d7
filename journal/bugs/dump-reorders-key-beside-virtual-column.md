# A dump gives the primary key of a table with a virtual column in the order of the columns

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** comparing statements with MySQL 9.6, model-run.

**How it showed.** `PRIMARY KEY (b, a)` was shown as `(a, b)` if the table had a virtual column or an index on an
expression.

**Cause.** The engine wraps such a table, and the wrapper does not give its key.

**Fix.** `compat/hiddenchecks.go` takes the key from the table itself.

**Test.** `TestAComputedColumnHidesNoKeyOrderAndStopsNoUpsert` in `internal/sql/compat/storedconversions_test.go`. It
was seen to fail on the code of 66ac8b7.

**Cost.** None.
