# A revert of 49fb151c's revert of a reload makes a merge drop a renamed column's value

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges after an upgrade. 49fb151c has it too.

**How it showed.** A column was renamed, the table was loaded again, and 49fb151c reverted that. After a revert of the revert, an older branch's new row merged with `NULL` there.

**Cause.** The revert says that it brings back a dropped column. On the merge's way none was dropped, so the column counted as new, and its namesake as lost.

**Fix.** That namesake may then live on, so the row clashes (`Leg.leavesOpen` in `table/merge/revivals.go`).

**Test.** `TestARevertOfAnEarlierReleasesRevertOfAReloadLosesNoValue` in `internal/sql/server`, seen to fail.

**Cost.** The row is refused, and not merged.
