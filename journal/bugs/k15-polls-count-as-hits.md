# Polls count as cache hits

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** A replica with `keep = []` showed 79% hits where every query missed.

**Cause.** Every view that is released counts, also those of `/v1/log`, `/v1/ref` and a login.

**Fix.** Only a transaction in which a query has read a stored table counts, once.

**Test.** `TestOnlyQueriesCountInTheHitRate` in `test/operations/gauges_test.go`.

**Cost.** None.
