# Polls count as cache hits

- **Root:** 11
- **Grade:** 3
- **State:** open

**Found by** a model-run test of 9cc68fa.

**How it showed.** A replica with `keep = []` showed 79% hits where every query missed.

**Cause.** Every view that is released counts, also those of `/v1/log`, `/v1/ref` and a login.

**Fix.** None yet. Commit 1b4eab5 has one, which counts only the views that have served a query.

**Test.** `TestOnlyQueriesCountInTheHitRate` in `test/operations/gauges_test.go`, an expected failure.

**Cost.** None.

**Known issue.** Polls and logins count as cache hits, so `HITS` is too high on a node that is polled much. Size its cache by the
remote reads.
