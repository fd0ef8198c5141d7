# `id IN (SELECT id ... WHERE RAND() < 0.01)` takes the square of the table's size

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes to SQL, at ba2aee6. It is in 9cc68fa too.

**How it showed.** On 40,000 rows it passed 10 s. MySQL takes 0.04 s.

**Cause.** A subquery with a random value ran again for each outer row.

**Fix.** The set of an `IN`, `ANY` or `ALL` is drawn once if it reads a table and no outer row. One without a table is still drawn for each row, as an expression is.

**Test.** `TestARandomSetOfATablesRowsIsDrawnOnce` in `internal/sql/compat`, seen to fail without the fix.

**Cost.** None.
