# Once a delete is older than `min_history`, a copy or a restored source brings the branch back

- **Root:** 4
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of users, grants, protections and the Dolt connectors, at 9cc68fa.

**How it showed.** A copy without `--yes`, and a mirror after `dolt backup restore`, both created the branch again.

**Cause.** A name that the log did not show as deleted was taken for a new one.

**Fix.** Where the log no longer reaches the database's beginning, any creation may be a return. A copy asks, and a
mirror judges it as one. That left a source without a journal whose delete had led back to an earlier root, which a
backup has too. For that, a property of the database lists the refs deleted since the default branch last moved
forwards, with their last targets. A list that is outrun, at 64 names, or a default branch that was forced, makes every
old ref suspect. Deletes that 9cc68fa copied are not listed.

**Tries that failed.** A list of names alone was weighed first, and put aside: a job that uses one name again would
pause the mirror each time. With the targets, it pauses only where it would have while the log still had the delete.

**Test.** `TestACopyAsksBeforeItCreatesWhatTheLogCannotVouchFor`, the pruned case of
`TestNoKindOfRestoreBringsARefBackOrMovesOneBackwards`, and
`TestADeleteThatLedBackToAnEarlierRootIsRememberedBeyondTheLog`, whose first case was the expected failure, in
`internal/dolt/mirror/restores_test.go`.

**Cost.** A repeated copy that brings a new branch needs `--yes` once the log has been pruned. A mirror's delete carries
up to 4 kB more. An idle source without a journal that gets a deleted branch again at the same commit pauses its mirror,
however much later.
