# A merge skips the types that a column went through

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** Main turned `ENUM('30', '50', '80')` into `INT` through `VARCHAR`. A branch's 30 and 80 merged as 1 and 3. Latin1 through `BLOB` to utf8mb4 left new rows garbled.

**Cause.** Values were converted from the first type to the last. No history of types was kept.

**Fix.** A column's life lists its types. If it has had two or more, and one step is not among the [known steps](../merges-cross-known-steps.md), it counts as replaced: a value in it clashes, and other changes merge.
A commit with such a step is a landmark. Where older commits hide one, the ends differ, and the merge walks them all. One such step in a commit of Dolt's counts as several.

**Test.** `TestNoValueSkipsATypeThatItsColumnWentThrough`, `TestStepsThatKeepValuesNeedNoFlagHoweverManyTheyAre`, `TestATypeIsFoundAmongCommitsThatAreStoredAsRoutine`, and the random `TestAMergeEqualsTakingTheRowsThroughTheSameStepsOrClashes`.

**Cost.** A squash across such steps says `Dropped and added again:` of the column. Commits of earlier releases still hide steps that end in the first type, and their squashes hide any.
