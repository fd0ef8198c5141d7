# The promotion of a new replica makes a relay erase the only copy of the history

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of promotions, at 99fde85b.

**How it showed.** A replica was whole, but had not filled in its log. It was promoted while the surviving relay was down. That relay then
pruned its log, or was resynced if it was an entry behind, and `undo` could not bring back a branch that was deleted a minute before.

**Cause.** With no relay to ask, the start of the node's own log became the floor.

**Fix.** A follower notes the cluster's floor before a snapshot, and every node at each collection. If there is another relay, the floor stays there.
`promote` fills a replica's log in from any survivor, so replicas now serve `backfill` too. If the log is still short and a relay
may be behind its start, `promote` refuses without `--force`.

**Test.** `TestAPromotedReplicaThatHadNotFilledInItsLogLeavesARelayItsHistory` in `test/faults`, seen to fail without the fix.

**Cost.** Such a promotion copies the log first. A collection writes one note if the floor has risen.
