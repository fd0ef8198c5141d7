# After the revert of a rebuild that renames a column, a merged new row loses its value

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of random migrations whose values spell their columns, at 62e3f35c.

**How it showed.** Main made a table anew with one column under another name, a branch added a row, and main reverted the rebuild. The row merged without the value.

**Cause.** Seen from the branch, the revert dropped one column and added another, and nothing related the two.

**Fix.** By [the last rule of merges](../the-last-rule-of-merges.md), a value in a lost column clashes if any column was gained. `--column` carries it over.

**Test.** `TestANewRowLosesNoValueToTheRevertOfARebuildWithAnotherName` in `internal/sql/compat`, seen to fail without the fix.

**Cost.** After an `ADD` and an unrelated `DROP`, a new row with a value in the dropped column clashes too.
