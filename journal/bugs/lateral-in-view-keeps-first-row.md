# In a view or a derived table, a LATERAL table gives every row the first row's answer

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of outside test suites beside MySQL, model-run, at 9cc68fa.

**How it showed.** For each road, find the crew of its longest work: `SELECT r.id, q.name FROM roads r JOIN LATERAL
(SELECT c.name FROM crews c JOIN (SELECT crew FROM works w WHERE w.road = r.id ORDER BY km DESC LIMIT 1) x ON x.crew =
c.id) q`. Run it alone, and then from a view or a `WITH`. Alone it is right. From the view all three roads have the
first road's crew, even one that has no work. A subquery with derived tables three deep does the same.

**Cause.** At 9cc68fa: internal/sql/compat/subqueryparameter.go:112 takes the outer columns off the inner derived table,
which then looks constant. When the plan is inside another, go-mysql-server passes over it again and keeps that table's
rows (sql/analyzer/resolve_subqueries.go:346). `EXPLAIN PLAN` shows `CachedResults` only there.

**Fix.** The engine's caching of derived tables is off. A join keeps rows between runs only if they depend on no
parameter.

**Test.** `TestALateralTableInADerivedOneIsReadForEachRow` in `internal/sql/compat/planner_test.go`. Its cases were seen
to fail against the program of 9cc68fa.

**Cost.** None.
