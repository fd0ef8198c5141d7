# Slow readers of wide, empty rows end a node

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run try of the fixes to memory and backups. 10173b19 has it too.

**How it showed.** 150 clients asked a replica for a range of a table with 600 columns, nearly all NULL, and were slow to read. It died at twice its `memory_limit` of 256 MiB.

**Cause.** A batch ended at 64 KiB of text or 512 rows. But each cell takes 32 bytes whatever it holds, so such a batch was 10 MB that nothing counted.

**Fix.** A batch also ends at 8,192 cells, by one rule for lookups and the planner.

**Test.** `TestABatchOfWideRowsIsSmallThoughTheyAreEmpty` in `internal/sql/engine`.

**Cost.** Results of over 16 columns of short values go out in more batches. That was not timed.
