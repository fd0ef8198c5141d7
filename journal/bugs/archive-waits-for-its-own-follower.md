# After a promotion an archive waits for a relay that is as far behind

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of [the fix that brought it](tight-quick-promotion-resyncs-archive.md). No release has it.

**How it showed.** No survivor had the log that an archive and the relay below it needed. With `discover = false` both stayed stale. Two
archives below the primary waited for each other in the same way.

**Cause.** A relay that was behind the start of the primary's log answered "not yet" for ever, so the primary went on naming it as one that may
have more. The archive struck off only its upstreams.

**Fix.** Such a relay answers that it has nothing. A primary without room asks nobody, so an archive also heeds the reports from below.

**Test.** `TestARelayThatIsBehindTheStartOfAVotersLogHasNothingForIt` in `internal/replication/transfer`, and a case of
`TestAnArchiveIsNotResyncedWithinItsHoldWhileARelayMayHaveTheLog`. Both were seen to fail without their part.

**Cost.** If that relay later catches up from another, which is lost before the primary has copied from it, the primary asks again only after a
restart of either. If the primary has no room and `discover` is off, an archive waits for a relay beside it until that is among its `upstreams`.
