# After JOIN ... USING, `t.*` gives the columns in another order, so INSERT ... SELECT stores values in the wrong columns

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** a test of outside test suites beside MySQL, model-run, at 9cc68fa.

**How it showed.** `roads` has (id, lanes, area) = (1, 2, 30), and `closed` is made `LIKE` it. Run `INSERT INTO closed
SELECT r.* FROM roads r JOIN floods f USING (area)`. Also try `SELECT *` over two joins with `USING`, and over one that
is followed by a table that has an `area` too. `closed` holds id 30, lanes 1 and area 2, with no error. With two joins,
`*` gives the first shared column twice. In the third, the later table's `area` is missing. `NATURAL JOIN` does the
same.

**Cause.** At 9cc68fa: go-mysql-server, sql/planbuilder/from.go:234, moves the shared columns to the front of the join's
scope, and project.go:105 expands `t.*` from that scope. The second copy is hidden by its name alone (project.go:107),
and only for the last join. internal/sql/compat does not correct it.

**Fix.** The engine never sees USING or NATURAL. Before each run the statement is restated with ON, a spelt-out star and
qualified names (`compat/resolvenames.go`). So is the query of a view, each time that the planner parses it
(`engine/views.go`), which mends the views that Dolt or an earlier release has stored too.

**Test.** `TestAJoinWithUsingShowsEachColumnInItsPlace` in `internal/sql/compat/names_test.go`, and
`TestAViewFromDoltShowsEachColumnOfAJoinWithUsingInItsPlace` in `internal/sql/server/described_test.go`. Both fail
without the fix.

**Cost.** The tables of such a statement or view are looked up twice.
