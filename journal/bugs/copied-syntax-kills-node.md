# Corrections copy syntax without a bound, so any reader ends a node

- **Root:** 9
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of SQL, at b8a9ce93.

**How it showed.** Thirty levels of `ABS(AVG(...))`, or a `HAVING` that names a large result 5,000 times, took a node
past four times its `memory_limit`. Thirty levels of `SELECT x.*, x.*` outlasted `max_execution_time`, in 9cc68fa too.

**Cause.** An average's argument was written out twice, and a result wherever its name or place stood. Nothing counted
the copies, or the columns of stars.

**Fix.** An average copies nothing. The other copies come out of a budget in proportion to what is written
(`copiedsyntax.go`). A result has at most 4,096 columns, also through stars.

**Test.** `TestAStatementThatWouldGrowWithItsCopiesIsRefused` in `internal/sql/compat/bounds_test.go`.

**Cost.** Error 1235 for a statement that would grow more than twentyfold, and for a `GROUP_CONCAT` that is ordered by
the place of an argument with another ordered one in it.
