# A restarted replica that takes writes refuses `latest` reads until it reaches a primary

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test, at 10173b19.

**How it shows.** A replica with `accept_writes` restarts while it reaches the primary only through its relay. It is current, and nobody wrote there. Yet each `latest` read,
even a read-only user's, waits 20 s and gets error 1297.

**Cause.** A write of the earlier process may still be on its way to the log, and a `latest` read must not miss one that lands later. So the first such read has the group
void them (`Repo.Settle`), and that fence travels only on a direct line.

**Fix.** None was tried. The fence could travel through the upstreams, or the replica could note on disk that nothing was in doubt. The first changes the protocol, and the
second must be synced before a write is sent. To spare read-only users is no cure, since one may be looking for the outcome of another's write.

**Test.** `TestAFollowerAtWhichNobodyWroteHasNothingToSettleAfterARestart` in `internal/replication/uplink` has the expected failure.
