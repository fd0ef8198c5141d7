# `undo --by` does not list a branch that a first publication has made

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 10173b19.

**How it showed.** A bot edited main, and an admin published that to a new branch. The undo named neither the branch nor its tags, which kept the edit.

**Cause.** A copy was sought only in commits with one parent.

**Fix.** Another's commit without a parent is compared with the states on which the user's changes begin. A comparison with the empty database would
read every row, and show no delete.

**Test.** Cases of `TestAnUndoOfOneUserFollowsThatUsersChangesWhereverOthersTookThem` in `test/operations`, seen to fail.

**Cost.** One comparison for each such commit and each ref that the user changed. If the user dropped a table, a publication that leaves it out is listed too.
