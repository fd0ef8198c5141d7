# `GROUP BY` of an expression heeds the case of its columns

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes to SQL, at eb30e0f.

**How it showed.** `SELECT YEAR(OrderDate) ... GROUP BY YEAR(orderdate)` gave 1055, and `SELECT u.* ... JOIN ... GROUP BY id`
1052. 9cc68fa answered both.

**Cause.** `isGroupedBy` compares printed expressions, and `resultCalled` does not look among a star's columns.

**Fix.** Expressions are compared with their columns printed as ids. A bare name in `GROUP BY` or `HAVING` that only one
star of the select list has means that column.

**Test.** `TestGroupsAndAveragesAreMySQLs` in `internal/sql/compat/differences_test.go`, which fails without the fix.

**Cost.** None.
