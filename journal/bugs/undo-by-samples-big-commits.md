# `undo --by` misses a copy of only the end of a big commit, or of a very busy user

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at d7880a28.

**How it showed.** A bot wrote over a megabyte of a table in one commit. Another user took back all but its last rows, and squashed the rest
into main. The plan did not list main. Nor did it after the bot had imported 160,000 rows elsewhere.

**Cause.** Only so many edits are remembered, to bound the plan's memory.

**Fix.** If others' named commits have changed such a table, the partly learnt commits are read again, for just the rows that those have
changed.

**Test.** `TestAnUndoOfOneUserFindsACopyOfOnlyTheEndOfABigCommit`, seen to fail.

**Cost.** The plan then reads all that the user changed.

**Weighed, or tried and failed.** To compare each later commit with the whole big one costs their product. To count any commit in that table
would list thousands of innocent branches.
