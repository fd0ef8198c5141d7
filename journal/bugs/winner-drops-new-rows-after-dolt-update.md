# After a plain `UPDATE` in Dolt, a merge with a winner leaves out the other side's new rows

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges, at 34803198. No release had it.

**How it showed.** Dolt cleared a column's last value, and a branch added rows with values there. `--ours` merged without those rows.

**Cause.** [The doubt](dolt-drop-add-merges-silently.md) about the column was a clash with a winner, and the side that had never had the rows won with their absence.

**Fix.** That side cannot win such a row. The merge is refused, and says to clear the value or to let the other side win.

**Test.** The cases with a new row in `TestAColumnThatDoltMayHaveAddedAgainGetsNoOldValueWhateverElseChanged`, seen to fail without the fix.

**Cost.** That refusal.
