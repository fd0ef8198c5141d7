# A pick or a revert misses a column that one commit of Dolt's dropped and added again

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges, at 34803198. 49fb151c has it too.

**How it showed.** A later value of the new column went into the old one, by a pick onto an older branch or by a revert of that commit.

**Cause.** Only the commits that a side has and the base lacks were [searched for the signs](dolt-drop-add-merges-silently.md). The base of a pick or a
revert need not be an ancestor. And reverts were not searched at all.

**Fix.** `foreignSteps` looks both ways, and a revert of Dolt's is searched backwards if it follows another commit of Dolt's.

**Test.** `TestNoValueOfAColumnThatDoltMayHaveAddedAgainGoesIntoTheOldOne` in `internal/sql/server`, seen to fail without the fix.

**Cost.** Such a pick reads more of Dolt's commits. If a plain `UPDATE` among them cleared a column's last value, a value in it needs `--ours` or `--theirs`.

**Tried and failed.** At first every message with a line of origins counted as one with doubts, so the revert of a squash made here clashed needlessly.
`TestARevertOfASquashBringsTheOldColumnBack` showed it.
