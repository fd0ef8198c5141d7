# A cherry-pick wrote a value into another column

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges and history, at 49fb151c.

**How it showed.** Two branches each rebuilt a different column through a copy named `tmp`. A picked row with (lanes, speed) = (4, 120) was
stored as (120, NULL).

**Cause.** Both copies had the tag of `tmp`, and equal tags were taken for one column.

**Fix.** The [lineage](../which-column-is-which.md) follows both lines from their common ancestor, and a copy counts as the column that it
replaced.

**Test.** `TestAPickedRowKeepsItsColumnsWhenEachSideRebuiltAnother`, and the seeded
`TestRandomMergesPicksAndRevertsGiveTheModelsRowsOrClash`.

**Cost.** A picked edit of a column that only its own branch had dropped and added again now clashes. It used to go into the old column.
