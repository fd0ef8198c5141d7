# A replica's promotion resyncs a lagging relay that missed a short-lived branch

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of promotions, at 49fb151c.

**How it showed.** While the relay was away for seconds, a branch was made, filled and deleted. The promoted replica had
collected its commit. The relay was resynced, and lost all earlier history too.

**Cause.** The promoted node pruned its log through the last entry whose commit it lacked, and so could not serve the
relay.

**Fix.** The new epoch gives up those commits of the entries that no relay has, so the entries stay. That needs a relay
to answer `promote`, and the search for the commits to end within 30 s.

**Test.** `TestAPromotedReplicaLeavesTheRelaysTheirHistory` in `test/operations`.

**Cost.** The plan and the promotion each ask the survivors for those commits.
