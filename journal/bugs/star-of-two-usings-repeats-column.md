# SELECT * over two joins with USING has the first shared column twice

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of generated SQL against MySQL, model-run, at 9cc68fa.

**How it showed.** Run `SELECT * FROM orders JOIN users USING (user) JOIN towns USING (town)`. Five columns: `town,
user, user, id, name`. A program that reads by position gets the user for the order's id.

**Cause.** At 9cc68fa: go-mysql-server: sql/planbuilder/from.go:187 hides only the copies of its own join's columns, and
does not keep what an earlier join has hidden. sql/planbuilder/project.go:107 then expands them.

**Fix.** The engine never sees USING or NATURAL. Before each run the statement or view is restated with ON, a spelt-out
star and qualified names (`resolvenames.go`).

**Test.** `TestAJoinWithUsingShowsEachColumnInItsPlace` in `internal/sql/compat/names_test.go`. Its cases were seen to
fail against the program of 9cc68fa.

**Cost.** The tables of such a statement are looked up twice.
