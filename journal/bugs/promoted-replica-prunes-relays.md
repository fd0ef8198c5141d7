# After the promotion of a replica, the relays drop all their history

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 49fb151c.

**How it showed.** At its next collection a relay pruned its whole log, despite `min_history`. A branch that was deleted
seconds before was out of the reach of `undo`, and a replica that had been away for seconds was resynced.

**Cause.** The promotion set the cluster's floor to the replica's head, since a replica keeps no old commits.

**Fix.** The floor stays as low as any relay may have the history. The replica [keeps its log](promoted-replica-strands-relay.md),
so a relay that lags goes on without a resync. While it serves, it copies the old commits from the relays.

**Test.** `TestAPromotedReplicaLeavesTheRelaysTheirHistory` in `test/operations`.

**Cost.** The first start reads the log once. If all relays are lost too, the status notes the missing history until the
floor has passed it.
