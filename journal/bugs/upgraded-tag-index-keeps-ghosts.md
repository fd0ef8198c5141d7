# The migration of an index on a tag keeps the keys of deleted rows

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run try of the fix, at fc8fcf34.

**How it showed.** A Dolt clone changed a row of a table that 10173b19 had written, and pushed. Its old key stayed for good, and under a Unicode collation every write was refused.

**Cause.** Dolt finds no key in [the earlier spelling](tag-index-differs-from-dolts.md), and so removes none. The first migration (0a721e22) respelt the old tree's keys, the stale ones too.

**Fix.** The index is built from the rows, in the same way as one that [lacks its `NULL`s](pulled-unique-index-loses-nulls.md). So is one that has more entries than rows. The second way to mend a tree is deleted.

**Test.** `TestAWriteRespellsTheKeysOfAnEarlierRelease` in `internal/sql/table`.

**Cost.** A table with such an index is merged row by row.
