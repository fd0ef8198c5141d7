# A new replica that is restarted fetches its first copy again

- **Root:** 1
- **Grade:** 3
- **State:** partly fixed

**Found by** an independent, model-run review, at 9cc68fa.

**How it showed.** With 100 commits or with one of 300 MB, most came twice.

**Cause.** For many commits, that of [m6-voter-snapshot-restart](m6-voter-snapshot-restart.md). With one, the log is
short, so the node replays it and takes the commit's shipment, whose stage is not saved.

**Fix.** A copy goes on from its last whole commit. Saving the stage of a shipment was not built: only one stage at a
time can be saved, and several shipments arrive at once.

**Test.** `TestAnInterruptedShipmentGoesOnWhereItWas` in `internal/replication/follower` shows what is left.

**Cost.** None.

**Known issue.** A node that restarts while one recent big commit is arriving fetches that commit again from its start.
Nothing is lost.
