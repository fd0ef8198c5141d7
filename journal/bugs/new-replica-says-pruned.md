# A new replica is ready, and tells a consumer of the feed that a current position "was pruned"

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** a test of replication below the primaries, model-run, at 9cc68fa.

**How it showed.** A new replica answered 410 for a current position for 21 s, which ended `log --follow`.

**Cause.** Any position before the node's own log was called pruned.

**Fix.** On a follower, one at or above the floor gets 503.

**Test.** `TestAPositionAboveTheFloorIsNotCalledPrunedByAFollowerThatLacksIt` in
`internal/node/httpapi/feedselection_test.go`. It was seen to fail without the fix.

**Cost.** None.
