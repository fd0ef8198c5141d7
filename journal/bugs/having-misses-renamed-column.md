# `HAVING` on a column that is a result under another name is refused in a join

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** generated SQL against MySQL, seed 300088.

**How it showed.** `SELECT a AS N ... JOIN u ... GROUP BY N HAVING MIN(u.id) <= a` gave error 1146 for `u`.

**Cause.** The name was left to the engine, which then lost the aggregate's table.

**Fix.** The name stands for the only result that is such a column (`renamedColumn` in `havingcolumns.go`).
If it is grouped under its other name, it goes before an alias, as in MySQL. Seed 500748 had the alias's value there.

**Test.** `TestHavingFindsAColumnThatIsAResultUnderAnotherName` in `internal/sql/compat/rarevalues_test.go`. It was seen
to fail without each of the two rules.

**Cost.** None.
