# `undo --by` restores a branch of a dropped database inside its namesake

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 49fb151c.

**How it showed.** A bot deleted a branch. An admin dropped the database, and made another of that name. The undo put
the branch into that.

**Cause.** A drop deletes only the live refs, so nothing ended what was to be undone for the deleted one.

**Fix.** The undo counts branches to find where another user's delete left none. Nothing from before that returns,
unless the drop was itself undone, and the plan lists what is left out.

**Test.** `TestAnUndoOfOneUserFollowsThatUsersChangesWhereverOthersTookThem` in `test/operations`.

**Cost.** None.
