# After Dolt's pull, a unique index lacks its `NULL`s

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test with Dolt 2.3.0, at 790b9cba.

**How it showed.** `WHERE code IS NULL` found no row in a mirror, and `ORDER BY code` dropped rows. The check of pushes, which was in no release yet, refused the editor's push for good.

**Cause.** Dolt's merge builds a unique index that only one side has without the rows that have a `NULL` in it.

**Fix.** Such an index has fewer entries than its table has rows, which two roots show. That version of the table gets a layout in which the index is not searched, and its next write builds the index again.

**Test.** `TestAUniqueIndexWithoutItsNullsIsTakenAndMadeAgain` in `internal/sql/table`.

**Cost.** Opening a version of a table reads the root of each unique index that may have `NULL`s. Until the next write, searches by a short one scan the table.

**Weighed and not built.** A refusal at the index's first use is safe, but would let a plain push stop main's searches. Completing the tree in memory needs a cache of its own, or a scan for each lookup.
