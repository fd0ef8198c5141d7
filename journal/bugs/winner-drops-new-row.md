# `--ours` leaves out the other side's new rows across a moved or replaced column

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges across migrations, at 5d66cd27.

**How it showed.** Main moved a column, or dropped it and added it again. `dolt_merge('edit', '--ours')` succeeded without the rows that `edit` had added.

**Cause.** Such a row clashes over its one value, and the winner's lack of the row counted as a delete. Only an emptied column was guarded against that.
By [the last rule of merges](../the-last-rule-of-merges.md) it reached each `ADD` beside a `DROP`.

**Fix.** The side that has never had the row cannot win there. The merge is refused, and `--column` or the other winner settles it.

**Test.** `TestTheMigratedSideCannotWinAwayANewRowThatItNeverHad` in `internal/sql/compat`, seen to fail without the fix.

**Cost.** To leave such rows out, delete them first.
