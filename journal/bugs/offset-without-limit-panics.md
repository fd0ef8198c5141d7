# A sorted query with an offset and no limit gives error 1815, and rolls back the open transaction

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of outside test suites beside MySQL, model-run, at 9cc68fa.

**How it showed.** Begin, and insert a row. Run `SELECT name FROM stops ORDER BY name LIMIT 18446744073709551615 OFFSET
2`, where `name` has no index. Commit. Error 1815, "makeslice: cap out of range". The inserted row is gone. The limit
9223372036854775807 does the same.

**Cause.** At 9cc68fa: go-mysql-server, sql/analyzer/topn.go:49, adds the limit and the offset. The sum overflows, and
sql/sorters/rows_heap.go:33 makes a slice of a negative size.

**Fix.** Beside a limit or an offset above 65,536, all rows are sorted (`largelimits.go`).

**Test.** `TestAnyLimitMayFollowAnOffset` in `internal/sql/compat/names_test.go`. Its cases were seen to fail against
the program of 9cc68fa.

**Cost.** Such a sort keeps all its rows in memory.
