# A new replica that is restarted fetches its first copy again

- **Root:** 1
- **Grade:** 3
- **State:** partly fixed

**Found by** an independent, model-run review, at 9cc68fa.

**How it showed.** With 100 commits or with one of 300 MB, most came twice.

**Cause.** For many commits, that of [m6-voter-snapshot-restart](m6-voter-snapshot-restart.md). With one, the log is
short, so the node replays it and takes the commit's shipment, whose stage is not saved.

**Fix.** A copy goes on from its last whole commit. A follower that is stopped saves the stage of one shipment whose entry
it shows, and loads the rest by hash when it starts. The script passes: 315 MB are sent for 300.

Against a crash it saves that stage every 30 s. Holding the one place for a saved stage would block the fill, which the shipment
may itself be waiting for. So a checkpoint holds nothing, and a fill that needs the place drops it. After a kill at 80% of one commit of
300 MB, 346 MB were sent in all, where adbe729a sent 554. Each was run once.

**What is left.** A second shipment, and one whose entry has yet to come. The manifest has a place for only one saved stage. Before the
entry, the next run has no gap to fill, and takes the shipment again from its first byte. Neither was tried.

**Test.** `TestAnInterruptedShipmentGoesOnWhereItWas` and `TestAShipmentGoesOnAfterACrash` in `internal/replication/follower`, each
seen to fail without its part, and `TestACheckpointOutlastsACrashAndSharesItsFilesWithNobody` in `internal/store`.
`TestSeveralInterruptedShipmentsGoOnWhereTheyWere` is the expected failure.

**Cost.** Such a stop waits for that stage to be synced, and so does a long shipment every 30 s.

**Known issue.** A node that is restarted while a big commit is arriving, and before that commit's entry has come, fetches the commit
again from its start. So it does for all but one of several. Nothing is lost.
