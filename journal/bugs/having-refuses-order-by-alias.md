# A grouped query with HAVING is refused if it is ordered by the alias of an expression over an aggregate

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** a test of generated SQL against MySQL, model-run, at 9cc68fa.

**How it showed.** Run `SELECT customer, ROUND(AVG(total), 2) AS mean FROM orders GROUP BY customer HAVING COUNT(*) > 0
ORDER BY mean`. Error 1105, which says that `mean` is a nonaggregated column that is not in GROUP BY. Without the
HAVING, or with a bare `SUM(total) AS mean`, it is answered. It hit about 5 in 1,000 generated statements.

**Cause.** At 9cc68fa: go-mysql-server: sql/analyzer/validation_rules.go:343 passes over the projection below HAVING,
which defines the alias, so the check takes the alias for a column.

**Fix.** ONLY_FULL_GROUP_BY is checked by the ids of columns, with the dependencies that keys, equalities and derived
tables give (`fullgrouping.go`).

**Test.** `TestAGroupedQueryMayUseWhatItsGroupsDetermine` in `internal/sql/compat/names_test.go`. Its cases were seen to
fail against the program of 9cc68fa.

**Cost.** Some queries that MySQL refuses, and that gave any row's value here, are now refused too.
