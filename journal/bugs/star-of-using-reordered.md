# `t.*` has its columns in another order after JOIN ... USING, so INSERT ... SELECT stores them in the wrong columns

- **Root:** 6
- **Grade:** 1
- **State:** partly fixed

**Found by** a test of generated SQL against MySQL, model-run, at 9cc68fa.

**How it showed.** `orders` and `archive` are `(id, customer, total)`. Run `INSERT INTO archive SELECT o.* FROM orders o
JOIN leavers USING (customer)`, for the row (1, 7, 100). The archive has id 7 and customer 1, with no warning. A plain
SELECT gives (7, 1, 100) too, as does NATURAL JOIN. With ON it is right.

**Cause.** At 9cc68fa: go-mysql-server: sql/planbuilder/from.go:234 puts the shared columns first in the join's scope,
and sql/planbuilder/project.go:105 expands `o.*` in that order.

**Fix.** The engine never sees USING or NATURAL. Before each run the statement or view is restated with ON, a spelt-out
star and qualified names (`resolvenames.go`).

**Test.** `TestAJoinWithUsingShowsEachColumnInItsPlace` in `internal/sql/compat/names_test.go`. Its cases were seen to
fail against the program of 9cc68fa.

**Cost.** The tables of such a statement are looked up twice.

**What is left.** A view's text is parsed by the engine, without this mend. Its expected failure is in `internal/sql/compat/differences_test.go`.

**Known issue.** Inside a view, `t.*` after `JOIN ... USING` has the shared columns first, so `INSERT ... SELECT *` from that view stores values in the wrong columns. Name the columns.
