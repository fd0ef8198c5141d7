# A replica that has a `keep`, or was restarted, goes on fetching a deleted import

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of replication below the primaries, at 9cc68fa.

**How it showed.** It fetched the remaining 27 MB.

**Cause.** A delete restarted the fill only if the entry brought kept targets, and only if there was a shipment to drop.

**Fix.** The delete of any kept ref whose commit is absent restarts it, except during a first copy, and
[within limits](deletes-starve-replica-fill.md).

**Test.** `TestAReplicaThatKeepsSomeRefsGivesUpADeletedImportToo` in `internal/replication/follower`, seen to fail with
the fix taken out. The script that first showed it passes.

**Cost.** None.
