# A mirror forgets that it saw its source being restored

- **Root:** 4
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of [the rule for collections](../evidence-of-a-restore.md#a-collection-that-nobody-watched), with Dolt 2.3.0.

**How it showed.** `CALL dolt_backup('restore', '--force', ...)` drops the database, creates a new one and fills it, and ends no connection. In three of eight
runs the mirror met the new database, and failed with "shares no history". It kept its connection, and waited for up to a second before the next try.
If the restore ended and Dolt collected in that second, it took the collection for one that it had watched, and deleted the branch that the backup lacked.
So it went in three of three runs with `DROP DATABASE`, a wait of 2.5 s, a restore and `dolt_gc()`. With the fix, all three paused.

**Cause.** Only a lost connection counted as a break, though the round had shown another store.

**Fix.** A source that lacks the database, has no branches or shares no history breaks the continuity too. No collection shows any of those.

**What that left.** In four of the eight runs, the restore and a `dolt_gc()` right after it took 0.05 to 0.18 s together, with up to 90,000 rows. A quiet mirror polls every
0.25 s, so it saw nothing, and deleted the branch. The source then has the bytes that `dolt_branch('-D')` and `dolt_gc()` leave, and that is everyday housekeeping.
The four runs of 0.48 s or more paused. The times are rough.

We first concluded that no reader can tell the two apart. That holds for the files alone.

**Second fix.** A stream that was open before the restore stays bound to the closed store, and fails. The mirror now keeps
[a chain of such streams](../evidence-of-a-restore.md#a-witness-in-the-server). With Dolt 2.3.0, 20 of 20 quick restores and collections paused it.

**Tests.** `TestACollectionHidesNoRestoreOfWhichTheMirrorSawAStep`, `TestACollectionHidesNoRestoreBetweenTwoPolls` and
`TestAMirrorThatWaitsForItsClusterTellsARestoreFromADelete` in `internal/dolt/mirror/continuity_test.go`, each seen to fail without its fix.
`TestAQuickRestoreAndCollectionInARunningDoltPauseTheMirror` in `test/dolt` uses the real server.
