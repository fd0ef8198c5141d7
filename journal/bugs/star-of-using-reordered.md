# `t.*` has its columns in another order after JOIN ... USING, so INSERT ... SELECT stores them in the wrong columns

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** a test of generated SQL against MySQL, model-run, at 9cc68fa.

**How it showed.** `orders` and `archive` are `(id, customer, total)`. Run `INSERT INTO archive SELECT o.* FROM orders o
JOIN leavers USING (customer)`, for the row (1, 7, 100). The archive has id 7 and customer 1, with no warning. A plain
SELECT gives (7, 1, 100) too, as does NATURAL JOIN. With ON it is right.

**Cause.** At 9cc68fa: go-mysql-server: sql/planbuilder/from.go:234 puts the shared columns first in the join's scope,
and sql/planbuilder/project.go:105 expands `o.*` in that order.

**Fix.** The engine never sees USING or NATURAL. Before each run the statement is restated with ON, a spelt-out star and
qualified names (`compat/resolvenames.go`). So is the query of a view, each time that the planner parses it
(`engine/views.go`), which mends the views that Dolt or an earlier release has stored too.

**Test.** `TestAJoinWithUsingShowsEachColumnInItsPlace` in `internal/sql/compat/names_test.go`, and
`TestAViewFromDoltShowsEachColumnOfAJoinWithUsingInItsPlace` in `internal/sql/server/described_test.go`. Both fail
without the fix.

**Cost.** The tables of such a statement or view are looked up twice.
