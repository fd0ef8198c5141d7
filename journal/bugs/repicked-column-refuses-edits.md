# A column that was picked, reverted and picked again refused picked edits

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes since 49fb151c. No release had it.

**How it showed.** The pick of an `UPDATE` of that column was refused: "the other dropped that column and added one of the same name". So
it was whenever the branch had added and dropped a column of that name since the fork.

**Cause.** The [lineage](../which-column-is-which.md) paired two new columns only if the side had not dropped more of that name than the
base had. But the side never had the base's own column, so it cannot have dropped it.

**Fix.** That count holds only where the two have several common ancestors, and so may have the column from one commit.

**Test.** `TestAMigrationThatIsPickedAgainAfterItsRevertTakesLaterEdits` and `TestAPickedColumnTakesEditsThoughAnEarlierOneOfItsNameCameAndWent`.
`TestAColumnFromEitherOfTwoBasesGivesNoEditToItsNamesake` keeps the clash that is needed.

**Cost.** A pick across changes of schema on both lines looks for all their common ancestors.

**Tried and failed.** Not counting reverted columns missed plain drops, squashed reverts, and reverts with a message of their own.
