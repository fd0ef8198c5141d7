# `<=>` beside another equality on a binary key is an internal error

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of SQL statements.

**How it showed.** `k IN (x'ffff', x'ff01') AND k <=> x'ff01'` got error 1815.

**Cause.** The planner compares two byte slices with `!=`. We kept a second `=` or `IN` from it, but not a `<=>`.

**Fix.** That too is tested on the rows, whichever side the column is on.

**Test.** `TestABinaryKeyTakesSeveralEqualities` in `internal/sql/compat/binaryoperands_test.go`.

**Cost.** None.
