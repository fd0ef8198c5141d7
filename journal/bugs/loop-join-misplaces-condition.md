# A join that runs as loops tests a condition on `(SELECT * FROM t)` before that table is read

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of generated SQL against MySQL, model-run, at 9cc68fa.

**How it showed.** Run `SELECT * FROM (SELECT * FROM towns) t JOIN (orders o LEFT JOIN users u ON u.id = o.user) ON t.id
= u.town`. Or join such a table, or a WITH of that form, after a LEFT JOIN or inside a correlated subquery. The first
pairs every order with every town, with no error: the condition reads another column. The others fail with "unable to
find field with index 9 in row of 6 columns. This is a bug". Likewise `JOIN (orders o LEFT JOIN users u ON 1 = 0) ON ...
AND u.name = 'Ann'` loses its condition on `u`, and gives rows where there are none.

**Cause.** At 9cc68fa: internal/sql/compat/subquerywalk.go:148 trusts a node's own list of column ids. go-mysql-server
replaces the derived table by an alias with the ids of the table under it (sql/analyzer/replace_subqueries.go:42), and a
side that never matches by a table with none (sql/analyzer/optimization_rules.go:119). So subquerysearch.go:110 puts the
condition on the wrong side, and joinconditions.go:93 misses an optional side.

**Fix.** A table that takes a derived table's place takes its ids too (`tableids.go`), and a false condition no longer
replaces a table (`simplify.go`).

**Test.** `TestAJoinTestsEachConditionAndNoOther` in `internal/sql/compat/planner_test.go`. Its cases were seen to fail
against the program of 9cc68fa.

**Cost.** None.
