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

**What is left.** A crash, a second shipment, and one whose entry has yet to come. Only one stage at a time can be saved. A
shipment that held that place while it arrived would block the fill, which it may itself be waiting for. Taking the place only
once it is being unpacked, and saving every 30 s, would end that circle. But a fill of earlier commits or a resync would then wait for
the whole import, to spare bytes after a crash, so it was not built.

**Test.** `TestAnInterruptedShipmentGoesOnWhereItWas` in `internal/replication/follower`, which was the expected failure.
`TestAShipmentGoesOnAfterACrash` is the one for what is left.

**Cost.** Such a stop waits for that stage to be synced.

**Known issue.** A node that crashes while a recent big commit is arriving, or is stopped before that commit's entry has
come, fetches the commit again from its start. So it does for all but one of several. Nothing is lost.
