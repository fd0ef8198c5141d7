# A long write of wide rows is refused on an idle node

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of nodes under a cap on memory, at 10173b19.

**How it showed.** With a `memory_limit` of 512 MiB, one `UPDATE ... WHERE id IN (4,096 keys)` of rows of 50 kB got error 3170. The same rows as a range were changed.

**Cause.** Other cores sketch the rows of a long statement ahead of it. They were bounded at 4,096 rows, which here were 200 MB.

**Fix.** They are also bounded at 32 MiB, by the widest row that the table can store.

**Test.** `TestTheRowsThatAreSketchedAheadAreBoundedByTheirBytes` in `internal/sql/table/write`. The script failed before, and passes now.

**Cost.** In a table whose rows may pass 8 kB, the sketchers wait for the statement more often, at worst each 512 rows. That was not measured.
