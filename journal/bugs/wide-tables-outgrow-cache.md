# Reading many wide tables kills a replica

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of nodes under a cap on memory, at 10173b19.

**How it showed.** One reader selected once from each of 2,500 empty tables of 400 columns, as a dump does. A replica died at twice its 256 MiB.

**Cause.** The cache weighed a table without the layout that it keeps alive. The plans of lookups were bounded by their number, 1,024 shapes of 32 plans each, whatever their width.

**Fix.** The cache of tables [counts each layout once](../counting-memory.md#parts-that-values-share), for as long as any table has it, and weighs a table's indexes. Shapes and plans have an eighth of `cache_size`, or 8 MiB. The script ends with 22 MB live.

**Test.** `TestWhatReadsLeaveInTheHeapIsWithinTheCachesSize` in `internal/sql/server`, seen to fail without the fix. It has many columns, members, indexes and tables.

**Cost.** A lock and a map's entry when a table enters or leaves the cache. A hit costs what it did.
