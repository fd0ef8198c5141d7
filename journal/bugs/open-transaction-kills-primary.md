# One idle transaction kills a primary

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of nodes under a cap on memory, at 10173b19.

**How it showed.** A transaction had locked a row by an index, and stayed open. Another session updated 2,000 rows of another table, with twelve indexes on texts. The updates got error 3170, and the primary died at twice its 256 MiB.

**Cause.** The summary for the open transaction held the keys of all 64 moves of a window before it joined them, in the background, where no guard stops anything. And the cache of those keys weighed them at a third of their memory, since they lay in outgrown buffers.

**Fix.** A summary joins its moves whenever their keys pass 2 MiB, and four are made at a time. Keys are copied together as they enter the cache. Below a limit of 512 MiB, the caches of keys and summaries shrink with it.
All 140 updates now succeed, and the primary peaks at 285 MB.

**Test.** `TestASummaryHoldsTheKeysOfFewMovesAtOnce` in `internal/sql/server`, seen to fail without the fix. Joining early left its heap at 46 MB, and the copying at 15.

**Cost.** A copy of the keys of each commit of more than about 100 rows. A summary of large moves is sorted several times.
