# After the promotion of a new replica with little room, an archive is resynced within its hold

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of archives, at 55d2a0c8.

**How it showed.** The promoted replica had a short log, and no room for the rest, which a running relay had. An archive with
`discover = false` came back after a minute, and was resynced. That ended its hold, the relay pruned, and no node had a deleted branch.

**Cause.** A relay waited for a lost stretch of the log only while the primary was seeking it. The primary stops seeking when it has no
room, or when a relay has not reported for 10 s.

**Fix.** Within its hold, an archive takes no snapshot while the route names a relay that may have more than the primary. A relay that
it has seen without that log does not count, but [two archives that are not in touch wait for each other](archive-waits-for-its-own-follower.md). It reports `incomplete`, with
the relays' names, and goes on by entries once it follows one that has the log.

**Test.** `TestAnArchiveIsNotResyncedWithinItsHoldWhileARelayMayHaveTheLog` in `internal/replication/protocol`, seen to fail without the fix.
On real processes the archive waited, kept its whole past once it listed the relay, and was resynced once the relay was forgotten.

**Cost.** Such an archive is stale until a relay that is gone is forgotten. With `discover = false` its operator must list the relay: the
primary passes on requests for commits, but none for the log. If nobody does before `hold` ends, it is resynced then.
