# `undo --by` misses an edit that was moved between two columns that remain

- **Grade:** 2
- **State:** fixed

**Found by** a review of [the fix for copied columns](undo-by-misses-copied-column.md).

**How it showed.** A bot's edit of `a` was picked with `--column=t.a=z` into a table that has both. The undo did not name that branch.

**Cause.** An edit was sought in other columns only if its own was gone.

**Fix.** If the table has other columns than the user's had, a commit that changes only its rows is searched for the same key and value in each column.
In a new column of another type, the key is enough.

**Test.** `TestAnUndoOfOneUserFindsAnEditThatWasMovedBetweenTwoColumnsThatRemain` in `test/operations`, seen to fail.

**Cost.** A branch that happens to write the same value elsewhere in that row is listed too. No commit records the flag, so a moved edit is still missed if its commit also alters
the table, if the key has another type, or if it went into an older column of another type. A wider search would list each branch that adds a column with that default.
