# A mirror follows a restore that its source collects at once

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the Dolt connector, at 49fb151c.

**How it showed.** `dolt_backup('restore')` and `dolt_gc()` fitted between two polls. The mirror deleted an unmerged
branch, and went on.

**Cause.** A connection that had lasted excused the loss, and the files were those of a user's delete.

**Fix.** A stream that was open before the restore stays bound to the closed store, and fails. The mirror keeps [a chain
of such streams](../evidence-of-a-restore.md#a-witness-in-the-server).

**Test.** `TestACollectionHidesNoRestoreBetweenTwoPolls` in `internal/dolt/mirror`, and
`TestAQuickRestoreAndCollectionInARunningDoltPauseTheMirror` in `test/dolt`.

**Cost.** Dolt opens a SQL session each second, and its collections wait about a second longer.
