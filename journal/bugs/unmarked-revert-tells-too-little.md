# After a revert by Dolt or an earlier release, an edit can merge into another column of its name

- **Grade:** 1
- **State:** open

**Found by** a model-run reading of the fixes of [range-revert-revives-wrong-column](range-revert-revives-wrong-column.md) and
[pick-misses-dolts-emptied-column](pick-misses-dolts-emptied-column.md). 49fb151c has it too.

**How it showed.** A merge put an edit of one column into another of its name, after each of these:

| History | State |
|---|---|
| A column was dropped, added and dropped, and such a revert restored the first | clashes, unless the first drop is over 4,096 landmarks back |
| One commit of Dolt's dropped and added a column, and Dolt reverted its revert | clashes, unless one of the two commits before that was made here |
| Dolt reverted that commit on top of one that was made here | open |
| An earlier release reverted, as one range, a drop, an addition, and a write or the table's drop | open |
| An earlier release squashed that commit of Dolt's with a later value, or amended it | open |
| An earlier release reverted, as one range, an exchange of two names and a reload. A branch from between the two has those columns crossed, in 1 of 5,000 random merges | open |

A new row could also lose its value in a renamed column that such a revert has restored. By [the last rule of merges](../the-last-rule-of-merges.md), that now clashes.
The four open rows can have no cure: the commit looks like an `UPDATE`, and the edit lands in the column of its own name.

**Cause.** These reverts have none of the lines with which ours say what they restore. A merge takes the latest column that had the tag.

**Fix.** In part. A merge compares the restored values with those of the column that was dropped last (`table/merge/untoldrevivals.go`). If they differ, or are
all defaults, it looks for an earlier dropped column with that tag, also before its base. If there is one, an edit of that column clashes. The values never
choose the earlier column, since a range may also undo the writes to the later one. A revert of a revert is searched for the signs of a hidden drop, like the commit that it redoes.

Random histories with one column that comes and goes were made by 49fb151c and by Dolt, and then merged here:

| Made by | Merges | Wrong before | Wrong now | Right before, and now a clash |
|---|---|---|---|---|
| Dolt 2.3.0 | 457 | 9 | 0 | 7 |
| 49fb151c | 2,614 | 60 | 31 | 55 |

The wrong ones that were read are those of the fourth row. The tables around such a revert, and around an old squash with a later value, are those of an `UPDATE`, like
[Dolt's own](dolt-drop-add-merges-silently.md).

**Tried and failed.** For the third row, every unmarked revert was searched for the signs. That [refused everyday merges](upgrade-doubts-own-alters.md) across the
reverts of 49fb151c.

**Test.** In `internal/sql/server`, `TestAnUnmarkedRevertOfTwoDropsGivesTheFirstColumnNoEditOfTheSecond` and `TestAnUnmarkedRevertOfARevertIsDoubtedAsTheCommitThatItRedoes`,
both seen to fail, as was `TestANewRowLosesNoValueToAnUnmarkedRevertOfARangeThatEndsInARevert`, and `TestAnUnmarkedRevertThatCanMeanOnlyOneColumnTakesItsEdit`.
The expected failures are `TestDoltsRevertOfAHiddenDropOnTopOfOurCommitGetsNoEditOfTheNewColumn`,
`TestAnUnmarkedRevertOfADropAndAnAdditionGivesTheFirstColumnNoEditOfTheSecond`, `TestAnEarlierReleasesSquashOfAHiddenDropGetsNoOldEdit` and
`TestAnUnmarkedRevertOfASwapAndAReloadCrossesNoColumns`.
`TestANewRowLosesNoValueToARevertThatAnEarlierReleaseHasAmended` and `TestANewRowLosesNoValueToAnUnmarkedRevertOfARenameAndAReload` were too, and now pass.

**Cost.** A merge across such a revert of a drop compares the table with its version before the drop, and may read 4,096 earlier landmarks. That took 0.2 s for each such revert, after 1,500 rounds of Dolt's commits and merges. If the column was
dropped twice and came back empty, an edit clashes even if the revert meant the later one. So it does if a range that 49fb151c reverted ends in an unmarked
commit and its revert, and leaves the column empty. `--ours` or `--theirs` settles both.
