# A voter on a narrow link to the leader refuses everything if the other voter has restarted

- **Grade:** 3
- **State:** fixed

**Found by** a model-run reading of what the journal and the documents admit, at 49fb151c, and then a test.

**How it showed.** The voter had not applied two big commits after 30 s, while its other link was idle.

**Cause.** It waited for the rest of their shipments, which [the other voter](straggler-waits-on-narrow-link.md) no longer had.

**Fix.** It then loads the commit by hash from that voter, beside the shipment. That goes on only if its first second brings eight
times as much.

**Test.** `TestAVoterTakesACommitFromAnotherIfItsLinkToTheLeaderIsNarrow` in `internal/primary`, seen to fail without the fix.

**Cost.** Where the voter's own link is the limit, one second of it is shared in vain.

**Tried and failed.** Giving the shipment up was weighed. A load by hash has no deltas, so it can be far larger.
