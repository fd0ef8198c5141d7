# Dropping a column of a table without a primary key refused every merge

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of merges and history, at 49fb151c.

**How it showed.** In a layer as GDAL makes it, dropping any column refused each branch that had edited the table.

**Cause.** All columns of such a table counted as its key, though a unique index paired its rows.

**Fix.** They count only if there is no such index.

**Test.** `TestAMigrationMergesWhetherOneSideRanItOrBoth`.

**Cost.** None.
