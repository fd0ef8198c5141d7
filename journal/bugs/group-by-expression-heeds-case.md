# `GROUP BY` of an expression heeds the case of its columns

- **Root:** 6
- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test of the fixes to SQL, at eb30e0f.

**How it showed.** `SELECT YEAR(OrderDate) ... GROUP BY YEAR(orderdate)` gave 1055, and `SELECT u.* ... JOIN ... GROUP BY id`
1052. 9cc68fa answered both.

**Cause.** `isGroupedBy` compares printed expressions, and `resultCalled` does not look among a star's columns.

**Fix.** None yet.

**Test.** A case in `internal/sql/compat/differences_test.go`, an expected failure.

**Cost.** None.

**Known issue.** `GROUP BY` of an expression is refused if it spells a column in another case than the select list, and so is a
bare name of `u.*` in a join. 9cc68fa took both. Spell them alike, and qualify the name.
