# After a WITH, an UPDATE or a DELETE of one table reads and writes the wrong columns

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** generated SQL against MySQL, model-run, while root 6 was being mended. The program of 9cc68fa has it too.

**How it showed.** `WITH w AS (SELECT 1) DELETE FROM a WHERE id + 0 = 1` tested another column than `id`, and deleted other
rows. With a wider WITH it failed with "unable to find field with index".

**Cause.** For a write of one table, go-mysql-server takes a column's id for its place in the row. The columns of a WITH
take the first ids.

**Fix.** Such a write is marked so that the engine looks the ids up (`findingColumnsByID`).

**Test.** `TestAWriteOfOneTableFindsItsColumnsAfterAWith` in `internal/sql/compat/writesearch_test.go`. Its cases were seen
to fail against the program of 9cc68fa.

**Cost.** None.
