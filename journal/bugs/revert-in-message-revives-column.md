# A message that begins like a revert's brings a dropped column back

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of rights and publications, at 10173b19.

**How it showed.** A publication added a column whose namesake had been dropped, with a message that began `Revert "`. A merge stored the dropped column's
value in the new one.

**Cause.** A revert was known by its text.

**Fix.** A commit's own bytes say whether it is a revert. In other commits the text can only [add doubts](unmarked-revert-tells-too-little.md): see
[notes-of-a-commit](../notes-of-a-commit.md).

**Test.** `TestRandomPublicationsAndMisleadingMessagesGiveTheModelsRowsOrClash` in `sql/compat`, seen to fail, and `TestNoMessageMakesACommitARevert` in `sql/server`.

**Cost.** After Dolt or an earlier release has reverted a drop, an older edit of that column needs `--column`.
