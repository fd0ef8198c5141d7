# A merge skips the types that a column went through

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** Main turned `ENUM('30', '50', '80')` into `INT` through `VARCHAR`. A branch's 30 and 80 merged as 1 and 3. Latin1 through `BLOB` to utf8mb4 left new rows garbled.

**Cause.** Values were converted from the first type to the last. No history of types was kept.

**Fix.** A column's life lists its types, but for the steps that leave no trace, such as a longer text or another integer. If two or more are left, and one
may change values, the column counts as replaced: a value in it clashes, and other changes merge. See [known steps](../merges-cross-known-steps.md).
A commit with such a step is a landmark. Where older commits hide one, the ends differ, and the merge walks them all. One such step counts as several in a commit
of Dolt's, and in one of an earlier release that has a message of its own.

The first version knew too few steps, and an independent, model-run test found that it refused `DATE` to `DATETIME` to `DATETIME(6)`, with no flag that helped.
It also distrusted the wrong commits of the last release: its single statements, and not its squashes, so that those still gave 3 for 80.
The second version let `--column` carry a mis-stored text unmended. One whose bytes are another text in the new character set now clashes (`TestAStatedColumnTakesNoTextThatAMendedEncodingWouldHaveChanged`).
And one `ALTER TABLE` could take both steps. It now gets error 1054 (`TestNoStatementTakesAColumnThroughTwoTypes`).

**Test.** `TestNoValueSkipsATypeThatItsColumnWentThrough`, `TestStepsThatKeepValuesNeedNoFlagHoweverManyTheyAre`, `TestAStatedColumnTakesValuesExactlyAfterOtherTypes`, `TestACommitThatMayStandForSeveralHidesNoType`, `TestATypeIsFoundAmongCommitsThatAreStoredAsRoutine`, and the random `TestAMergeEqualsTakingTheRowsThroughTheSameStepsOrClashes`.

**Cost.** A squash across such steps says `Dropped and added again:` of the column. Commits of Dolt and of earlier releases [still hide](foreign-commit-hides-a-type.md) steps whose ends look like a widening.
