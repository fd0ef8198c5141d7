# After a promotion, `undo --by` misses a later squash of a ref that has a copy

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of [the list of possible copies](undo-by-misses-squash-after-promotion.md), at 5c7f5da7.
99fde85b has it too, and 49fb151c refuses the undo.

**How it showed.** A user's branch was squashed into `staging` and deleted. A replica was promoted with no relay left, and then `staging`
was squashed into `main`. `main` had the user's row, but the plan listed only `staging`.

**Cause.** Where a commit of the user is lacking, `tracing.judge` counted a possible copy only if it came before the promotion, and learnt
no edits from it. So a later squash was compared with an empty set of edits.

**Fix.** The edits of each possible copy are learnt like the user's own.

**Test.** `TestAnUndoOfOneUserListsALaterSquashOfACopyOfACommitThatAPromotionGaveUp` in `internal/dolt/undo`, seen to fail without the fix.

**Cost.** Such a plan reads those commits, and may list more refs that have nothing of that user.

**Weighed.** Without the test of the position, every later pick or squash would be listed, for good.
