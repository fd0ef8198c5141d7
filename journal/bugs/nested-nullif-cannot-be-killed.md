# Each nested NULLIF doubles the work for one row, and neither KILL nor max_execution_time ends it

- **Root:** 9
- **Grade:** 2
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** 40 levels of `NULLIF` would have taken days for one row.

**Cause.** `NULLIF` evaluated its first argument twice, and asked twice for its type.

**Fix.** It keeps the type, and evaluates once an argument that has another `NULLIF` in it.

**Test.** `TestNestingDoesNotDoubleTheWork` in `internal/sql/server/stopping_test.go`. It was seen to fail without the
fix.

**Cost.** None.
