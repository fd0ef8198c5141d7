# A random sample in a derived table or a `WITH` is drawn again for each row or use

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of clients and SQL, at b8a9ce9. It is in 9cc68fa too.

**How it showed.** `DELETE FROM jobs WHERE id IN (SELECT id FROM (... ORDER BY RAND() LIMIT 10) x)` deleted 6 to 18 rows. A split into
test and training rows by one `WITH` lost some rows and had others twice.

**Cause.** A subquery with `RAND()` anywhere in it ran for each outer row, and a `WITH` is written out at each use.

**Fix.** A derived table that has a random value, and stands where it may be read twice (in a join, a set operation or a
subquery), is run once and its rows are kept. The uses of one `WITH` share them. They are recognised before any other rewrite, while
they are still the same nodes: names and column ids do not tell two uses from two tables with the same text. One that reads an outer row
runs for each, as in MySQL.

**Test.** `TestARandomTableHasOneSetOfRowsInAStatement` in `internal/sql/compat`, seen to fail without the fix.

**Cost.** Those rows are held in memory, under `memory_limit`.
