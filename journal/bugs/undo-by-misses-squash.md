# `undo --by` does not list a branch into which another has squashed or picked the user's commit

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 49fb151c.

**How it showed.** Those branches kept the bot's row, and the plan named neither.

**Cause.** It went by ancestry alone.

**Fix.** The undo remembers the user's edits: new values of fields, deletes, and definitions. Another's commit that
repeats one counts as a copy, unless it is a plain transaction. Of a big commit only the first leaves of each table are
remembered, and about a million edits in all.

**Test.** `TestAnUndoOfOneUserFollowsThatUsersChangesWhereverOthersTookThem` in `test/operations`.

**Cost.** The plan compares each of those commits with its parent. A commit with a message that makes the same edit by
chance is listed too.

**Tried and failed.** Recording the source in a squash would miss stored commits, and all that are squashed or rebased
in Dolt and then pushed.
