# A new replica that is restarted fetches its first copy again

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run review, at 9cc68fa.

**How it showed.** With 100 commits or with one of 300 MB, most came twice.

**Cause.** For many commits, that of [m6-voter-snapshot-restart](m6-voter-snapshot-restart.md). With one, the log is
short, so the node replays it and takes the commit's shipment, whose stage is not saved.

**Fix.** A copy goes on from its last whole commit. A follower saves the stage of each shipment when it stops, and every 30 s, and loads
the rest by hash when it starts. When that was first built, for one shipment, 315 MB were sent for 300, and 346 after a kill at 80%, where adbe729a
sent 554. Each was run once.

The manifest then had one place for a saved stage. That took three kinds of saving, which had to yield to each other, and lost every shipment but one.
It now has a list. Each item belongs to the open stage that saved it, and a fill takes all that belong to none, so nothing waits or yields.

A shipment whose entry has yet to come is saved under its ID. The next process declines that shipment, which could come only from its first byte. No
fill takes the saved part until the entry is there, or a fill for another commit would discard it. If a collection comes first, it goes, and the
shipment is fetched whole.

**Test.** `TestAnInterruptedShipmentGoesOnWhereItWas` and `TestAShipmentGoesOnAfterACrash` in `internal/replication/follower`, each
seen to fail without its part, and `TestACheckpointOutlastsACrashAndSharesItsFilesWithNobody` in `internal/store`.
`TestSeveralInterruptedShipmentsGoOnWhereTheyWere` and `TestAShipmentThatIsInterruptedBeforeItsEntryGoesOnWhereItWas` were seen to fail too.

**Cost.** Such a stop waits for that stage to be synced, and so does a long shipment every 30 s.
