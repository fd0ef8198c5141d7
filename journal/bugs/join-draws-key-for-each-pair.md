# A join on `id + FLOOR(RAND() * n)` draws for each pair of rows

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run check at a2eff72, as a lead, and repeated beside MySQL 9.6 at 41a8bc77.

**How it showed.** Two tables of 3,600 rows took 17 s, and a row found any number of partners. MySQL and 9cc68fa take
milliseconds, and find at most one.

**Cause.** The [fix of random conditions](random-condition-drawn-once.md) made every such condition one that is tested
on each pair.

**Fix.** If an indexed column equals a value that is drawn from the columns of earlier tables, each row of those draws
it once (`compat/joindraw.go`). Where the indexed table is written first, the condition may still be tested on each
pair, which SQL allows.

**Test.** `TestAJoinDrawsOneKeyForEachRow` in `internal/sql/compat/rarevalues_test.go`.

**Cost.** The indexed table is read whole, once.
