# Promoting a new replica waits, without limit or output, for the whole old log

- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of [the fix that fills in the log](new-replicas-promotion-erases-history.md), at 5c7f5da7.
It came with that fix, 653c17c4.

**How it showed.** A replica that had yet to fill in its log was promoted, while a relay with every entry was behind a line of 32 kB/s.
With 12,000 entries (2.6 MB), `promote` took 81 s, also with `--force`, and the cluster had no primary meanwhile. 49fb151c takes 0.1 s.

**Cause.** `promotion.fillLog` calls `FetchLog` with no deadline, and before it tests `OnRelays`. So it fetches even a log that the new
primary could copy from a relay while it serves.

**Fix.** None was tried. One to try: test `OnRelays` first, and bound the fetch by `bridgePatience`. A backfill that is cut short keeps
only whole steps of 2 MiB.

**Test.** `TestAPromotionDoesNotWaitLongForAnOldLogThatARelayKeeps` in `internal/primary/promotion` is an expected failure.

**Cost.** None.
