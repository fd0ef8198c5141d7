# After a revert by Dolt or an earlier release, an edit can merge into another column of its name

- **Grade:** 1
- **State:** open

**Found by** a model-run reading of the fixes of [range-revert-revives-wrong-column](range-revert-revives-wrong-column.md) and
[pick-misses-dolts-emptied-column](pick-misses-dolts-emptied-column.md). 49fb151c has it too.

**How it showed.** A column was dropped, added and dropped, and such a revert restored the first. A merge put an edit of the second into it. So it does
if one commit of Dolt's dropped and added a column, and Dolt reverts that on top of a commit that was made here, or reverts its revert. And so it does after an earlier release has
squashed such a commit of Dolt's with a later value, or amended it.

**Cause.** These reverts have none of the lines with which ours say what they restore. A merge takes the latest column that had the tag.

**Fix.** None. Nothing was tried for the first case: the restored values could be compared with those of each dropped column. An old squash with a
later value has the bytes of an `UPDATE`, like [Dolt's own](dolt-drop-add-merges-silently.md).

**Tried and failed.** For the second, every unmarked revert was searched for the signs. That [refused everyday merges](upgrade-doubts-own-alters.md) across the
reverts of 49fb151c.

**Test.** The expected failure `TestAnUnmarkedRevertOfTwoDropsGivesTheFirstColumnNoEditOfTheSecond` in `internal/sql/server` has the first case,
and `TestDoltsRevertOfAHiddenDropOnTopOfOurCommitGetsNoEditOfTheNewColumn` the second. The revert of a revert, the squash and the amend have none.

**Cost.** None.
