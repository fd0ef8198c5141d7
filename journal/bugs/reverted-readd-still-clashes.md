# Edits of a column still clash after its drop and its new add were reverted

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes to merges and writes, at 5e2b657.

**How it showed.** `dolt_revert('HEAD', 'HEAD~1')` brought the old values back, and a merge that set the column was
refused.

**Cause.** [The fix for a column that is added again](q13-merge-into-column-added-again.md) counted drops and reverts,
and took the revert of an add for one more drop.

**Fix.** The events are replayed in their order. A revert also brings the column back if it makes the table what it was
before the drop.

**Test.** `TestAColumnThatBothSidesHaveAlikeTakesEdits` and `TestOnlyADropThatStillCountsMakesAColumnAnother` in
`internal/sql/compat/mergehistory_test.go`, which fail without the fix.

**Cost.** If one revert undoes both statements after other rows have changed, edits still clash, and `--ours` or
`--theirs` settles them.
