# 19.99 in a `FLOAT(8,2)` is not `= '19.99'`, nor `IN` a subquery that has it

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes to SQL, at fcaeb0a5.

**How it showed.** `p = '19.99'`, `p IN (SELECT d FROM l)` and, in a `FLOAT(10,6)`, `lon = 151.21` found no row. `DELETE
... WHERE p NOT IN (SELECT ...)` removed one that MySQL keeps.

**Cause.** The [first fix](float-with-places-equals-nothing.md) followed MySQL's rule for a result. In a condition,
MySQL also makes a `FLOAT` of any constant. And the places were not followed into subqueries.

**Fix.** Both are now done, also for `IN`, `ANY` and `ALL` with one column (`compat/floatplaces.go`).

**Test.** `TestAFloatIsComparedAndSpeltToItsDeclaredPlaces` in `internal/sql/compat/fit_test.go`.

**Cost.** None.
