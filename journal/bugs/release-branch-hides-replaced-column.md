# A publication to a branch of its source tells nothing of a replaced column

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges, at 10173b19.

**How it showed.** `dolt_branch` made the branch of releases. Main added a column, was published, replaced the column, and was published again. An editor's
old value merged into the new column.

**Cause.** Two related histories were compared from their common ancestor, where each seemed to have added the same column. No stamp was written.

**Fix.** Every publication has a stamp, and one that is later than the common ancestor [joins two histories](../notes-of-a-commit.md#joining-two-histories) in its place. One of 10173b19 without a stamp
is known only by the usual message, and then doubts the columns and tables that earlier publications have brought. With another message it is trusted as before.

**Test.** "a merge knows of a column that was replaced between two publications to a branch of the source" in `publishing.txt` of `sql/server`, seen to fail.

**Cost.** A cherry-pick also reads the landmarks on both sides for stamps.
