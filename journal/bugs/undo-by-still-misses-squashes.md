# `undo --by` misses a squash of a bare key, of one of two equal rows, or of a member of a document

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fix of [undo-by-misses-copy-after-alter](undo-by-misses-copy-after-alter.md).

**How it showed.** Main had added a column, or had edited another member of the same JSON value. The plan did not list it.

**Cause.** In each case the copy had other bytes than the only edit that was remembered.

**Fix.** A new row counts by its key if the columns differ, a changed count of equal rows counts, and so does any edit of the same document.

**Test.** Three cases of `TestAnUndoOfOneUserFollowsThatUsersChangesWhereverOthersTookThem`. Two were seen to fail, and the third on the real program.

**Cost.** Another's named commit that edits the same document is listed too.
