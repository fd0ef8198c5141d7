# NOT EXISTS with two equalities on one column drops the rows that it should keep, beside an inner join

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** Roads 10 (1 to 2), 11 (2 to 3) and 12 (3 to 3); node 3 is a roundabout. `SELECT r.id FROM roads r
JOIN nodes n ON n.id = r.source WHERE NOT EXISTS (SELECT 1 FROM roundabouts z WHERE z.node = r.source AND z.node =
r.target)`. No rows. Without the join to `nodes`, which matches every road, it is right.

**Cause.** At 9cc68fa: The subquery becomes an anti join, and the planner takes its equalities for facts: in two like
queries `EXPLAIN PLAN` showed the inferred equality added to the inner join. go-mysql-server,
sql/memo/join_order_builder.go:360, infers it; internal/sql/compat/joinconditions.go:28 guards only outer joins.

**Fix.** [Our own planner](../our-own-join-planner.md) infers no condition, and places each by the ids of its columns.

**Test.** `TestAJoinTestsEachConditionAndNoOther` in `internal/sql/compat/planner_test.go`. The test as a whole was seen
to fail against the program of 9cc68fa, and so was this bug's script.

**Cost.** That of the planner.
