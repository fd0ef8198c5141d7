# A new row loses a value if 49fb151c squashed a rebuild of its table beside a column's rename

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges after an upgrade. 49fb151c refused that merge, or got it right. It has the variant with a copied column.

**How it showed.** A table was copied and swapped in, and 49fb151c squashed, picked or reverted that as one commit. A column was renamed before or after.
An older branch's new row then merged with `NULL` in it. So it did if one commit had replaced the column by a copy, or had reloaded the table after an earlier rename.
If the table was reloaded after such a commit, the merge could fail with an internal error.

**Cause.** 49fb151c stored both commits as routine, so the merge leapt them, and paired the columns by name. And a column that gave way to a
namesake with another tag counted as plainly dropped.

**Fix.** If all tags have changed across a leap, the merge reads every commit (`descent.livesOf`). A column that an unmarked commit has replaced by such a namesake may live on
in that, so a new row with a value in it clashes.

**Test.** `TestANewRowKeepsItsValueAcrossARenameAndAnEarlierReleasesSquashOfARebuild` and `TestANewRowLosesNoValueToAColumnThatAnUnmarkedCommitMayHaveCopied` in
`internal/sql/server`, and `TestAReloadAfterAnEarlierReleasesSquashOfARebuildMerges`, all seen to fail. Of 756 merges of such histories, 51 lost a value before, and none does now.

**Cost.** Such a merge reads all commits since its base. The new row clashes also if the namesake was dropped later.
