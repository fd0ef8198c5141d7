# A new row can clash needlessly after the revert of a rebuild and of other changes of columns

- **Grade:** 3
- **State:** open

**Found by** a model-run comparison of [random histories](reverted-rebuild-and-drop-loses-column.md) with 49fb151c, which merged these rightly.

**How it showed.** One range added a column, dropped another and rebuilt the table, and was reverted. A new row from a branch inside the range clashed. That was 3 of 3,744 merges.
Across the histories of 49fb151c, where an amend also hides that a commit is a revert, 60 of 5,511 clash.

**Cause.** The table gets other tags, loses one column and gains another in one commit. So does one whose copy had a column renamed.

**Fix.** None was tried. A revert could tell the two apart, and say so in its message. Without that, to merge would lose the value of a renamed column.

**Test.** The expected failure `TestANewRowMergesAfterTheRevertOfAnAdditionADropAndARebuild` in `internal/sql/server`.

**Cost.** None.
