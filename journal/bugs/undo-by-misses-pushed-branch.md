# `undo --by` overlooks the commits of a branch's first push

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 49fb151c.

**How it showed.** A bot pushed a new branch, and an editor merged it. The plan did not list `main`.

**Cause.** Only the targets of moves counted as the user's commits, and only with the user as their committer.

**Fix.** A commit that no ref reached at the position belongs to whoever first brought it, by any kind of change, and so
do the new commits under it.

**Test.** The seeded `TestAnUndoOfOneUserListsExactlyTheBranchesThatReachItsPushedCommits` in `internal/dolt/undo`.

**Cost.** The plan reads every commit of the database since the position, and not only the user's.
