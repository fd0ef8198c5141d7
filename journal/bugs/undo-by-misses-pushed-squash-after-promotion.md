# After the promotion of a replica with little room, `undo --by` missed a squash that a clone pushed

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of `undo`. 49fb151c lists no squash at all.

**How it showed.** An editor squashed a bot's branch in a Dolt clone, and pushed that after the promotion. The plan said that there was nothing to do.

**Cause.** [The earlier fix](undo-by-misses-squash-after-promotion.md) took only commits from before the promotion for possible copies of one that the
voter lacks. But a clone still has it.

**Fix.** Later commits count too. Neither the log nor a commit's time tells which came from a clone.

**Test.** `TestAnUndoOfOneUserListsWhatMayBeACopyOfACommitThatAPromotionGaveUp` in `internal/dolt/undo`, seen to fail. It used to assert that a later
commit is not listed, and now asserts that of an earlier one.

**Cost.** While a commit of that user is lacking, the plan lists more refs that have nothing of theirs. Its steps are the same.
