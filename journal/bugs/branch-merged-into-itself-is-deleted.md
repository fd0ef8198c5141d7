# dolt_branch('-d') deletes the session's own unmerged branch, if the session names it refs/heads/edit

- **Root:** 8
- **Grade:** 1
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** `dolt_branch('-d')` deleted an unmerged branch from a session on `atlas/refs/heads/edit`.

**Cause.** The name was compared with the session's spelling, and the branch was found to be merged into itself.

**Fix.** The session's revision is resolved first. If no other ref holds it, as with a hash or `edit~0`, the branch must
be merged into the default branch.

**Test.** "a branch is not merged into itself, however the session names it" in
`internal/sql/server/testdata/mergeidentity.txt`. It was seen to fail without the fix.

**Cost.** None.
