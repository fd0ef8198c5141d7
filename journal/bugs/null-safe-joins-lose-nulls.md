# Two joins on `<=>` with one column lose the rows in which it is NULL

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of outside test suites beside MySQL, model-run, at 9cc68fa.

**How it showed.** Three tables each have a row of class 7 and one of class NULL. `SELECT r.id FROM roads r JOIN tolls t
ON t.class <=> r.class JOIN limits l ON l.class <=> r.class`. Only the row of class 7. With either join alone both rows
come.

**Cause.** At 9cc68fa: go-mysql-server counts `<=>` as making two columns equal (sql/memo/rel_props.go:585), and then
adds a plain `=` between the two outer columns (join_order_builder.go:366). `EXPLAIN PLAN` shows the added condition.
internal/sql/compat does not correct it.

**Fix.** [Our own planner](../our-own-join-planner.md) infers no condition, and places each by the ids of its columns.

**Test.** `TestAJoinTestsEachConditionAndNoOther` in `internal/sql/compat/planner_test.go`. The test as a whole was seen
to fail against the program of 9cc68fa, and so was this bug's script.

**Cost.** That of the planner.
