# `at < '9999-12-31 23:59:59.999999'` is refused if the column has an index

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of everyday SQL.

**How it showed.** The greatest date of Python and .NET, as a bound on an indexed `DATETIME` or `TIMESTAMP`, gave error 1292.
9cc68fa does the same.

**Cause.** The engine rounds the end of a range to the column's type, which made it the year 10000.

**Fix.** Such a bound makes no range, and is tested on the rows (`table/rangefilter.go`).

**Test.** `TestTheLastMicrosecondMayEndASearch` in `internal/sql/compat/datecomparison_test.go`.

**Cost.** An equality with the last half second of the year 9999 uses no index.
