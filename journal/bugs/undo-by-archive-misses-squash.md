# `undo --by` through an archive misses a squash of a deleted branch

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at d7880a28.

**How it showed.** A bot's branch was squashed into main and deleted. Once the primaries had pruned that, the plan listed nothing, though
main kept the bot's row.

**Cause.** It passed over each commit that the voter lacked, and so never learnt the edits of those that only the archive had.

**Fix.** It reads those from the archive.

**Test.** `TestAnUndoOfOneUserFindsACopyOfACommitThatOnlyAnArchiveHas` in `test/operations`, seen to fail.

**Cost.** Such a plan fetches what those commits changed, a chunk at a time.
