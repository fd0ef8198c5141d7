# A reader's SELECT of 6 kB with padded casts ends the node

- **Root:** 9
- **Grade:** 1
- **State:** fixed

**Found by** a test of rights and limits, model-run, at 9cc68fa.

**How it showed.** 200 columns of `CAST('a' AS BINARY(60000000))` made a row of 12 GB.

**Cause.** Our own functions checked the size of one value, but claimed no memory and did not look whether their
statement was stopped.

**Fix.** The one place that evaluates them does both, for each large argument and result.

**Test.** `TestARowOfManyLargeValuesIsStopped` in `internal/sql/server/memory_test.go`. It was seen to fail without the
fix.

**Cost.** One check of the context for each call.
