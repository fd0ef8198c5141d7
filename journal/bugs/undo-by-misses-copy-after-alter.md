# `undo --by` misses a squash or a pick into a table that was altered

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at d7880a28.

**How it showed.** Main dropped, added or widened a column, and then took a copy of the bot's commit. The plan listed nothing. It also
missed a squash of the user's merge, and one of a big commit whose first rows had been corrected.

**Cause.** An edit was known by its field's number and its bytes, was learnt only from commits with one parent, and only from 8 leaves of a
table.

**Fix.** Tables and columns are known by their tags and names. Where a type or the key is spelt otherwise, any value or any row counts.
Merges are learnt too, and 256 leaves. A copy that keeps none of those needed [another fix](undo-by-samples-big-commits.md).

**Test.** `TestAnUndoOfOneUserFollowsThatUsersChangesWhereverOthersTookThem`, of which seven cases were seen to fail.

**Cost.** The plan reads more of a big commit, and holds up to four million hashes. Another's named commit that changes the type of an
edited column, or the key, may be listed too.
