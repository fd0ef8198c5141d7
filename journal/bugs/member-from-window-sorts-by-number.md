# An `ENUM` from a window function or a subquery is sorted by its number

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** generated SQL against MySQL, seed 243.

**How it showed.** `SELECT LEAD(state) OVER (ORDER BY id) FROM t ORDER BY 1` put `new` before `done`.

**Cause.** The result kept the type of the column. In MySQL it is a text.

**Fix.** It is cast to a text (`membernames.go`).

**Test.** `TestAMemberFromAWindowOrASubqueryIsSortedByItsName` in `internal/sql/compat/rarevalues_test.go`.

**Cost.** None.
