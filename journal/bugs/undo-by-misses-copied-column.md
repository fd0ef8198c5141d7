# `undo --by` does not list a branch that took the edit into another column

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 10173b19.

**How it showed.** A branch had replaced a column by a copy. The bot's edit was picked or squashed there with `--column`, and the undo did not name that branch.

**Cause.** A column was known only by its name, or else by its tag.

**Fix.** An edit of a column that the other table has lost is sought in each of its columns, by key and value. Both the name and the tag are tried, for
columns that have exchanged names.

**Test.** Cases of `TestAnUndoOfOneUserFollowsThatUsersChangesWhereverOthersTookThem` in `test/operations`, seen to fail.

**Cost.** If the types differ, any edit of the same row counts. An edit that `--column` moves between two columns that both still exist has [its own page](undo-by-misses-moved-edit.md).
