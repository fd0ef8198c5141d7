# After a promotion an archive waits for a relay that is as far behind

- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of [the fix that brought it](tight-quick-promotion-resyncs-archive.md). No release has it.

**How it showed.** No survivor had the log that an archive and the relay below it needed. With `discover = false` both stayed stale. Two
archives below the primary wait for each other in the same way. The status names the relay, and listing it as an upstream ends the wait.

**Cause.** A relay that is behind the start of the primary's log answers "not yet", so the primary goes on naming it as one that may
have more. The archive struck off only its upstreams.

**Fix.** In part: an archive also heeds the reports from below. It still knows nothing of a relay beside it. The route should give each
such relay's oldest and latest position, from the leader's reports.

**Test.** A case of `TestAnArchiveIsNotResyncedWithinItsHoldWhileARelayMayHaveTheLog` in `internal/replication/protocol`, seen to fail without
that part. `TestTwoArchivesThatLackALostStretchOfTheLogAreResynced` in `test/operations` is the expected failure.

**Cost.** None.

**Tried and failed.** Such a relay answered that it had nothing. [That could cost an archive a stretch of its past](lagging-relay-is-never-asked-again.md).
