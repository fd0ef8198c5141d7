# After the promotion of a replica with little room, `undo --by` silently missed a squash

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of archives and `undo`, at 99fde85b. 49fb151c lists no squash at all.

**How it showed.** A bot's branch was squashed into main and deleted. The plan listed main before the promotion, and nothing after it.

**Cause.** A copy is known by its edits, and the search passed over a commit of the user that the voter lacked.

**Fix.** Each commit of another user between that one and the promotion then counts as a possible copy, unless it is a merge or a plain
write. The plan lists the refs that have one, and says why it cannot tell.

**Test.** `TestAnUndoOfOneUserListsWhatMayBeACopyOfACommitThatAPromotionGaveUp` in `internal/dolt/undo`, seen to fail without the fix.

**Cost.** Such a plan may list refs that have nothing of that user. Its steps are the same.

**Weighed.** A refusal would last for as long as the commit is lacking, which may be for good.

The bound at the promotion [was later dropped.](undo-by-misses-pushed-squash-after-promotion.md)
