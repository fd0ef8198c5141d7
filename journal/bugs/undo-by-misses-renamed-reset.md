# `undo --by` loses track of a branch that another renames or rewords

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 49fb151c.

**How it showed.** An editor renamed a branch that a bot had reset, and amended another that was made from the bot's
commit. The plan named neither.

**Cause.** A rename looked like a delete, and an amended commit does not descend from the original.

**Fix.** A rename carries what is known of a ref to its new name. An amended commit is found [as a
copy](undo-by-misses-squash.md).

**Test.** `TestAnUndoOfOneUserFollowsThatUsersChangesWhereverOthersTookThem` in `test/operations`.

**Cost.** None.
