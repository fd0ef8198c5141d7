# `undo --by` misses a copy of only the end of a big commit

- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of the operator's tools, at d7880a28.

**How it showed.** A bot wrote over a megabyte of a table in one commit. Another user took back all but its last rows, and squashed the rest
into main. The plan did not list main.

**Cause.** Only the beginning of a big commit is remembered, to bound the plan's memory.

**Fix.** In part: [256 leaves in place of 8](undo-by-misses-copy-after-alter.md).

**Test.** The expected failure `TestAnUndoOfOneUserFindsACopyOfOnlyTheEndOfABigCommit`.

**Cost.** None.

**Weighed, or tried and failed.** To compare each later commit with the whole big one costs their product. To count any commit in that table
would list thousands of innocent branches. Neither was built.
