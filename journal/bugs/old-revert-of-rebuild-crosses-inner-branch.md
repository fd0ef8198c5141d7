# After 49fb151c has reverted a rebuild and a swap of names, a branch from inside that range has its columns crossed

- **Grade:** 1
- **State:** fixed

**Found by** random migrations that 49fb151c wrote, in a model-run test of [the last rule of merges](../the-last-rule-of-merges.md). It showed in 1 of 1,000 histories.

**How it showed.** Main swapped in a copy of a table and exchanged two names, and a branch added a row. 49fb151c reverted both steps, and main swapped in a copy again. The row merged with two
values exchanged. No column was lost or gained, so the rule had no say.

**Cause.** The revert changed all tags, so the columns were paired by name. An unmarked commit that does so must keep the rows as they were, but reverts were exempt.
The second copy brought back the tag of the key, whose change would have refused the merge.

**Fix.** The exemption is deleted (`carryOn` in `table/merge/descent.go`). The table clashes until `--column` has stated its columns.

**Test.** `TestAnEarlierReleasesRevertOfARebuildAndASwapCrossesNoColumnsOfABranchInsideIt` in `internal/sql/server`, seen to fail.

**Cost.** Such a revert also needs the flag if it has only changed rows.
