# After a revert of renames and a DROP TABLE, a merge moves values to another column

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges, at 34803198. No release had it.

**How it showed.** One revert undid two renames and the drop of their table. A row from an older branch was merged with one value lost, and the other in its place.

**Cause.** The restored table was paired with the dropped one by the names of their columns, as a reload is.

**Fix.** A table that a revert restores is paired by tags, if it has other names than the dropped one. Where those mislead, as after a reload in the range, the revert names the sources
(`table/merge/revivals.go`). A restored table also took the edits of another that had had its name meanwhile. With no tag in common, the two now clash.

**Test.** `internal/sql/server/testdata/revivals.txt`, seen to fail without the fix.

**Cost.** None.
