# Promoting a new replica waits, without limit or output, for the whole old log

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of [the fix that fills in the log](new-replicas-promotion-erases-history.md), at 5c7f5da7.
It came with that fix, 653c17c4.

**How it showed.** A replica that had yet to fill in its log was promoted, while a relay with every entry was behind a line of 32 kB/s.
With 12,000 entries (2.6 MB), `promote` took 81 s, also with `--force`, and the cluster had no primary meanwhile. 49fb151c takes 0.1 s.

**Cause.** `promotion.fillLog` called `FetchLog` with no deadline, and before it tested `OnRelays`. So it fetched even a log that the new
primary could copy from a relay while it serves.

**Fix.** The fetch ends after 3 s if a relay in touch keeps that log, and after 30 s otherwise. What has come by then is kept, and the sources
take turns of 5 s. If the time ran out for a log that no such relay has, `promote` refuses without `--force`, and the next run goes on.
Only the plan fetches, so the wait is not paid twice. The tester's script now takes 3.2 s.

**Test.** `TestAPromotionDoesNotWaitLongForAnOldLogThatARelayKeeps`, which was the expected failure, and
`TestAPlanSaysThatItsTimeRanOutForALogThatNoRelayInTouchKeeps` in `internal/primary/promotion`.
`TestASalvageOfTheLogKeepsWhatCameInTimeAndTheNextGoesOn` in `internal/replication/transfer`.

**Cost.** Up to 3 s more than 49fb151c, or 30 s for each run if no relay in touch has the log. A relay that is behind the part which came in
time [waits for the rest](quick-promotion-resyncs-archive.md), and such a replica may be resynced.
