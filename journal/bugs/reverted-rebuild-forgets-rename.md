# A reverted rebuild makes a renamed table another one, and its merge is refused

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of merges. No release had it.

**How it showed.** Both sides renamed a table alike. One rebuilt it, and reverted that. The merge said that both had created it.

**Cause.** A table that a revert puts in the place of one with other tags counts as new, and so had no former name.

**Fix.** It has the former name of the table whose place it has taken (`tableLife.succeedsOldTable`).

**Test.** `TestATableThatBothSidesRenamedIsStillOneAfterARevertedRebuild` in `internal/sql/compat`, seen to fail.

**Cost.** None.
