# An expired client-facing certificate is served with no finding

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** It replaced a good one without a word. One that named only a balancer also shut out the commands and
Prometheus.

**Cause.** Nothing looked at the date, and every client was shown that certificate.

**Fix.** A node keeps the good one, reports one that has expired, and has a metric of the date. HTTP shows the node's
own certificate to a client that only that one can satisfy.

**Test.** `TestACertificateThatHasExpiredOrNamesOnlyTheBalancer` in `test/operations`. It fails on the program of
9cc68fa.

**Cost.** None.
