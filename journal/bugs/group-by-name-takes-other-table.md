# GROUP BY a bare name groups by the first joined table that has such a column, and not by the selected one

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of generated SQL against MySQL, model-run, at 9cc68fa.

**How it showed.** `goods` and `kinds` both have `name` and `id`. Run `SELECT k.name, SUM(g.price) FROM goods g JOIN
kinds k ON k.id = g.kind GROUP BY name`. ('maps', 20) and ('maps', 310): the groups are those of `g.name`. There is no
error, although `ONLY_FULL_GROUP_BY` is on. `GROUP BY id` does the same.

**Cause.** At 9cc68fa: go-mysql-server: sql/planbuilder/aggregates.go:110 looks in the FROM clause first, and
sql/planbuilder/scope.go:121 takes the first match in a grouped query. Read; the control (`GROUP BY k.name`) agrees.

**Fix.** A bare name in GROUP BY takes the table of the selected column. Any other ambiguous name in a grouped join gets
error 1052.

**Test.** `TestGroupByMeansTheSelectedColumn` in `internal/sql/compat/names_test.go`. Its cases were seen to fail
against the program of 9cc68fa.

**Cost.** Such ambiguous names, which MySQL refuses too, no longer pass.
