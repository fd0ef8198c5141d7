# If both sides of a UNION have a WITH of the same name, the second side's join matches every row

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of outside test suites beside MySQL, model-run, at 9cc68fa.

**How it showed.** Each side is `(WITH tally AS (SELECT road, COUNT(*) AS n FROM ... GROUP BY road) SELECT tally.road,
g.label FROM tally JOIN grades g ON g.n = tally.n)`. Put `UNION ALL` between them. The second side's road comes with all
three grades. Other such queries fail with "unable to find field with index". With two names it is right.

**Cause.** At 9cc68fa: go-mysql-server, sql/planbuilder/cte.go:72, adds a `WITH` to the scope that both sides share, so
the second gets no table number of its own (scope.go:434). `EXPLAIN PLAN` shows its join as a cross join, with the
condition moved onto one table.

**Fix.** [Our own planner](../our-own-join-planner.md) infers no condition, and places each by the ids of its columns.

**Test.** `TestAJoinTestsEachConditionAndNoOther` in `internal/sql/compat/planner_test.go`. The test as a whole was seen
to fail against the program of 9cc68fa, and so was this bug's script.

**Cost.** That of the planner.
