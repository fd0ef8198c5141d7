# After a revert by Dolt or an earlier release, an edit can merge into another column of its name

- **Grade:** 1
- **State:** open

**Found by** a model-run reading of the fixes of [range-revert-revives-wrong-column](range-revert-revives-wrong-column.md) and
[pick-misses-dolts-emptied-column](pick-misses-dolts-emptied-column.md). 49fb151c has it too.

**How it showed.** A merge put an edit of one column into another of its name, after each of these:

| History | State |
|---|---|
| A column was dropped, added and dropped, and such a revert restored the first | clashes |
| One commit of Dolt's dropped and added a column, and Dolt reverted that, or its revert | clashes |
| An earlier release reverted, as one range, a drop, an addition, and a write or the table's drop | clashes |
| An earlier release reverted, as one range, an exchange of two names and a reload | clashes |
| An earlier release squashed that commit of Dolt's with a later value, or amended it | open |

The open row can have no cure: the commit has the bytes and the marks of an `UPDATE`, like [Dolt's own](dolt-drop-add-merges-silently.md). Nor is a revert seen
that has another message, that changes no value of the column, or that goes back over 4,096 landmarks.

**Cause.** These reverts do not say what they restore. A merge took the latest column that had the tag.

**Fix.** A merge takes such a revert for a plain commit, so a column that it brings back is new, and an older value clashes. Its message only adds doubts
(`table/merge/untoldrevivals.go`). A column that it writes is doubted if the name has ever been another column's, or if it fills a column that one of Dolt's
commits has emptied. If the table was ever replaced, a row that both sides changed clashes.

**Tried and failed.**

- To search every unmarked revert backwards for the signs of a drop [refused everyday merges](upgrade-doubts-own-alters.md). It now also takes an earlier commit with those signs.
- To revive the last dropped column unless the restored values differed left 31 of 2,614 random merges across 49fb151c's reverts wrong. That code is deleted.
- To clash across every such revert was not built. Dolt's revert of one row would have stopped all merges of its table.

**Test.** The tests of unmarked reverts in `foldeddoubts_test.go` and `oldrebuilds_test.go` of `sql/server`, three of which were expected failures.
`TestAnEarlierReleasesSquashOfAHiddenDropGetsNoOldEdit` still is one.

**Cost.** After such a revert of a drop, an older edit of that column needs `--column`. A merge across such reverts reads up to 4,096 earlier landmarks, once:
across 20 of them, after 4,000 unmarked commits, it took 73 to 96 ms on a busy machine, where it had taken about 1.
