# A primary that has caught up by a snapshot tells a consumer of the feed that a current position "was pruned"

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 41a8bc7.

**How it showed.** A primary was down during 60 MB of small writes. Until it had copied the log again it answered 410 for a position
above the floor, which ended `log --follow`.

**Cause.** The [fix for followers](new-replica-says-pruned.md) left primaries out, though a snapshot brings them no log either.

**Fix.** A primary answers 503 too, until it has found that no voter in touch has that part of the log.

**Test.** `TestAPrimaryCallsAPositionAboveTheFloorPrunedOnlyOnceItHasSoughtItInVain` in `internal/node/httpapi`, seen to fail without
the fix.

**Cost.** None.
