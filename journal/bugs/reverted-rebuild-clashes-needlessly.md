# A new row can clash needlessly after the revert of a rebuild and of other changes of columns

- **Grade:** 3
- **State:** fixed

**Found by** a model-run comparison of [random histories](reverted-rebuild-and-drop-loses-column.md) with 49fb151c, which merged these rightly.

**How it showed.** One range added a column, dropped another and rebuilt the table, and was reverted. A new row from a branch inside the range clashed. That was 3 of 3,744 merges.
Across the histories of 49fb151c, where an amend also hides that a commit is a revert, 60 of 5,511 clash.

**Cause.** The table gets other tags, loses one column and gains another in one commit. So does one whose copy had a column renamed.

**Fix.** The clash stays, and names `--column`, with which the merge is right. By [the last rule of merges](../the-last-rule-of-merges.md), a needless clash gets no more inference.

**Test.** `TestANewRowMergesAfterTheRevertOfAnAdditionADropAndARebuildOnceTheDropIsStated` in `internal/sql/server`.

**Cost.** None.
