# An aggregate over a condition on a date, such as `SUM(made >= '2024-01-01')`, is refused as "nonaggregated"

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** a test of outside test suites beside MySQL, model-run, at 9cc68fa.

**How it showed.** `made` is a `DATE` or `DATETIME`. Run `SELECT COUNT(CASE WHEN made >= '2024-01-01' THEN id END) FROM
edits`, or `SELECT area, SUM(made >= '2024-01-01') FROM edits GROUP BY area`, or `SUM(note LIKE BINARY 'f%')`. Error
1140 or 1055, which calls the aggregate itself a nonaggregated column. With `DATE '2024-01-01'`, or without
`ONLY_FULL_GROUP_BY`, it is right.

**Cause.** At 9cc68fa: internal/sql/compat/datecomparison.go:21 and binaryoperands.go:15 rewrite the aggregate's
argument. The reference to the aggregate keeps the old text, and go-mysql-server's test of grouping
(sql/analyzer/validation_rules.go:439) matches the two by their text.

**Fix.** ONLY_FULL_GROUP_BY is checked by the ids of columns, with the dependencies that keys, equalities and derived
tables give (`fullgrouping.go`).

**Test.** `TestAGroupedQueryMayUseWhatItsGroupsDetermine` in `internal/sql/compat/names_test.go`. Its cases were seen to
fail against the program of 9cc68fa.

**Cost.** Some queries that MySQL refuses, and that gave any row's value here, are now refused too.
