# Once a delete is older than `min_history`, a copy or a restored source brings the branch back

- **Root:** 4
- **Grade:** 1
- **State:** partly fixed

**Found by** an independent, model-run test of users, grants, protections and the Dolt connectors, at 9cc68fa.

**How it showed.** A copy without `--yes`, and a mirror after `dolt backup restore`, both created the branch again.

**Cause.** A name that the log did not show as deleted was taken for a new one.

**Fix.** Where the log no longer reaches the database's beginning, any creation may be a return. A copy asks, and a mirror judges
it as one.

**Test.** `TestACopyAsksBeforeItCreatesWhatTheLogCannotVouchFor` and the pruned case of
`TestNoKindOfRestoreBringsARefBackOrMovesOneBackwards` in `internal/dolt/mirror/restores_test.go`. Seen to fail without the fix.
`TestARestoreThatLeavesNoEvidenceIsNotFollowed` is the expected failure for what is left.

**Cost.** A repeated copy that brings a new branch needs `--yes` once the log has been pruned.

**Tries that failed.** For what is left, keeping the last deleted names in the cursor was weighed. A weekly job that uses one name
again on an idle database would then pause the mirror every time, and a list of any length can be outrun.

**Known issue.** A mirror follows a restore that brings a branch back if its source has no journal, nothing else has changed since
that branch was created, and the delete is older than `min_history`. Stop the mirror before you restore its source.
