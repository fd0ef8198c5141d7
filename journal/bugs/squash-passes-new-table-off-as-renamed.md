# After a squash, edits follow a table that only looks renamed

- **Root:** 8
- **Grade:** 2
- **State:** fixed, and never released

**Found by** a model-run trial of the editors' tasks, before their release.

**How it showed.** A branch dropped `t`, created and filled it again, and renamed it to `u`. Once that was squashed into `main`, another
branch's edits of the old `t` were merged into the unrelated rows of `u`. Without the squash the merge was refused.

**Cause.** A squash named a replaced table only if the result still had that name. Its one commit then had the bytes of a rename.

**Fix.** It also names a table that its commit would seem to rename, and no edit follows such a table.

**Test.** `TestEditsFollowOnlyATrueRenameThroughASquash` in `internal/sql/compat`, seen to fail without the fix.

**Cost.** A squash compares two lists of tables once more for each table that it drops or renames.
