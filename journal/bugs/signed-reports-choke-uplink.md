# Signed reports double a relay's uplink, and on a narrow one its followers go stale

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the core, at 49d003f.

**How it showed.** An idle relay with 40 replicas sent 413 kbit/s up, where 9cc68fa sent 202. On an uplink of 256 kbit/s
all replicas refused reads after 80 s.

**Cause.** [The fix that signs reports](q10-relay-reports-for-anyone.md) put a certificate in each. Requests for proofs
wait behind reports.

**Fix.** Each end of a link remembers the certificates that have crossed it, so a report has only its signature from
then on. A release that does not know signatures drops them as before. Compressing a batch would have needed a new kind
of message, and so an agreement with an older upstream. Letting only the leader remember would leave a new leader
without them. An uplink that is too narrow for the reports of 9cc68fa is still too narrow; the sizing guide has the
figure.

**Test.** `TestACertificateCrossesALinkOnce` in `internal/replication/follower/provenance_test.go`. Seen to fail without
the fix.

**Cost.** Up to 16 MiB at each end of a relay's uplink, and about 1 kB for each follower below it.
