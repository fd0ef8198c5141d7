# `wait` passes without a joined replica whose `max_staleness` was raised while it was cut off

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 49fb151c.

**How it showed.** `wait` exited 0 once the old bound had run out, and the replica went on showing the deleted branch.

**Cause.** The replica heeded the new bound at once, and the leader went by the last that it had heard of.

**Fix.** A joined replica heeds a looser limit only once it has seen it in the committed roster.

**Test.** `TestAJoinedReplicaHeedsNoLooserBoundOfWhichTheLeaderCannotKnow` in `test/operations`, and
`TestAJoinedReplicaHeedsALooserLimitOnceItIsInTheRoster` in `internal/node`.

**Cost.** Raising the bound during an outage no longer keeps a joined replica answering.
