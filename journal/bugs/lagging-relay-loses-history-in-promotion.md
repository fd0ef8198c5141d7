# A replica's promotion resyncs a lagging relay that missed a short-lived branch

- **Grade:** 1
- **State:** open

**Found by** an independent, model-run test of promotions, at 49fb151c.

**How it showed.** While the relay was away for seconds, a branch was made, filled and deleted. The promoted replica had
collected its commit. The relay was resynced, and lost all earlier history too.

**Cause.** The promoted node pruned its log through the last entry whose commit it lacked, and so could not serve the
relay.

**Fix.** If a relay answers `promote`, the new epoch gives up the missing commits of the entries that no relay has, so
those entries stay. It is open if all relays are down then, or if the search for those commits takes over 30 s.

**Test.** `TestAPromotedReplicaLeavesTheRelaysTheirHistory` in `test/operations`.
`TestAPromotedReplicaCanServeARelayThatWasDownThroughout` is an expected failure.

**Cost.** The plan and the promotion each ask the survivors for those commits.

**Tried and failed.** Giving up all missing commits when no relay answers was weighed. That would give up the very
history which the absent relay has.
