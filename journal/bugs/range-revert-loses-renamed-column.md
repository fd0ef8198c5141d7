# After a revert of a range, a merge drops the values of a column that is there

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges, at 34803198. No release had it.

**How it showed.** A column was renamed and later dropped, and one revert brought it back. A row that a branch had added in between was merged with NULL there.

**Cause.** A revert brought back a dropped column only under its last name. So this one counted as new, and the branch's as dropped.

**Fix.** It is known by its tag, under any name (`revived` in `table/merge/columnlives.go`). [The revert says so](range-revert-revives-wrong-column.md) if that is the wrong one.

**Test.** `internal/sql/server/testdata/revivals.txt`, seen to fail without the fix.

**Cost.** None.
