# A cherry-pick is refused for a column that only its own branch once dropped

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes to merges and writes, at 5e2b657.

**How it showed.** Once a column that was added again had come over by a pick or a squash, each later pick that set it
clashed.

**Cause.** [The fix for a column that is added again](q13-merge-into-column-added-again.md) counted the drops before the
picked commit against the branch that takes it.

**Fix.** Only that branch's own drops count. A squash leaves no sign of whether it has the new column, and a pick asks
for that very edit.

**Test.** `TestAnEditIsPickedIntoAColumnThatCameTheSameWay` in `internal/sql/compat/mergehistory_test.go`, which fails
without the fix.

**Cost.** An edit of the new column can be picked into the old one, in a row where the two have the same value.
