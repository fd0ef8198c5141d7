# A replica's promotion resyncs a lagging relay that missed a short-lived branch

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of promotions, at 49fb151c.

**How it showed.** While the relay was away for seconds, a branch was made, filled and deleted. The promoted replica had
collected its commit. The relay was resynced, and lost all earlier history too.

**Cause.** The promoted node pruned its log through the last entry whose commit it lacked, and so could not serve the
relay.

**Fix.** The new epoch gives up all commits that the replica's log lacks, so the whole log stays.
To give a commit up means only that no node waits for it. A relay that was away keeps its own copies, and each voter asks
it for them when it returns (`primary/relayhistory.go`).

**Test.** `TestAPromotedReplicaLeavesTheRelaysTheirHistory` and
`TestAPromotedReplicaCanServeARelayThatWasDownThroughout` in `test/operations`, both seen to fail without the fix.

**Cost.** The plan and the promotion each ask the survivors for those commits. While the log names a commit that a voter
lacks, it asks each run of each relay for that once.

**Tried and failed.** The first fix worked only if a relay answered `promote`, and if the search took under 30 s. Giving
up all missing commits seemed to give up the absent relay's history, which it does only if nobody asks that relay later.
