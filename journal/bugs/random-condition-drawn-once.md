# `WHERE RAND() < 0.5` keeps all rows or none

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** a model's own trials beside MySQL, at 86dff0f3.

**How it showed.** A `SELECT` or a `DELETE` of a random half took all 100 rows, or none. `id > RAND() * 100` took a
range.

**Cause.** The engine takes whatever reads no column for a constant. It folds that, and makes the end of an index's
range of it.

**Fix.** In a condition, a call of `RAND`, `UUID` and their like has a child that the engine cannot evaluate beforehand
(`randomconditions.go`).

**Test.** `TestAConditionThatDrawsIsTestedForEachRow` in `internal/sql/compat/rarevalues_test.go`.

**Cost.** `WHERE id = FLOOR(RAND() * n)` reads the whole table and may find any number of rows, as in MySQL.
