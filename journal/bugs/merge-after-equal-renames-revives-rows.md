# After both sides rename a table alike, a merge brings back every row that either side deleted

- **Root:** 8
- **Grade:** 1
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** Both sides renamed a table and deleted a row each. The merge brought both rows back.

**Cause.** Tables were paired by name, so the ancestor seemed to lack this one.

**Fix.** A table that both sides added is merged against the ancestor's table that both have lost and that shares a
column's tag with it. A rename clashes with a drop, or with another rename.

**Test.** "a table that both sides renamed alike is merged against its old self" in
`internal/sql/server/testdata/mergeidentity.txt`. It was seen to fail without the fix.

**Cost.** None.
