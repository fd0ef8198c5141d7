# After a release is edited, the next publication tells merges nothing

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of publications, at 10173b19.

**How it showed.** The published branch got a fix of rows by `--no-ff`, a revert or a push. The next publication crossed a drop and an addition, and a merge stored
the old column's value in the new one.

**Cause.** Only the branch's nearest landmark was asked for a stamp, and a missing one counted as no change.

**Fix.** All its landmarks are asked, the latest first, and what the branch has done since that publication is followed as on any branch: see
[notes-of-a-commit](../notes-of-a-commit.md).

**Test.** "the stamp is found behind a revert and a merge on the branch" in `publishing.txt` of `sql/server`, seen to fail.

**Cost.** A publication reads all the landmarks of its branch, which are about one for each release.
