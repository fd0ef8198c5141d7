# `dolt rebase` drops the rows of a commit that owns earlier writes

- **Root:** 8
- **Grade:** 1
- **State:** fixed

**Found by** a model-run test of Dolt's client against a cluster, at db34dfc.

**How it showed.** An autocommitted `INSERT`, then `BEGIN`, another `INSERT` and `dolt_commit('-Am', ...)`. In a clone,
`dolt rebase main` reported success, and the forced push that followed removed the second row from the branch.

**Cause.** A commit that [owns earlier writes](../commits-that-own-earlier-writes.md) has two parents, and Dolt's rebase
leaves out every such commit. This one also held the edits of its own transaction.

**Fix.** Those edits become one more unnamed commit, in the same entry, and the named commit has the same tables as that
one. `--amend` of such a commit had the same fault, and follows the same rule.

**Test.** "a commit that owns earlier writes changes nothing itself" in `internal/sql/server/testdata/owning.txt`. It
was seen to fail without the fix.

**Cost.** One more commit in `dolt_log`. A commit that an earlier release made stays as it is, so a rebase still drops
its own edits.
