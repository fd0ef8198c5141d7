# A relay of a backup on trial stops the living cluster

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of backups, at 49fb151c.

**How it showed.** A trial relay began with the backup, listed only the promoted copy, and started first. It borrowed living nodes, and so
was advertised. Living followers then dialled it, and stopped for good, or served the trial's rows.

**Cause.** The backup had its node's saved list of distributors. And a follower believed a later epoch from any upstream.

**Fix.** The list is saved with the upstreams by which it came, and in a seed or another node's data it counts only beside one of them. Data is another
node's if the name, the peer address or the directory's time of birth differs. That covers plain copies and disk snapshots under the same name.
And a follower ignores a later epoch from an upstream that it only discovered, until it has had no way to a leader for 5 s.

**Test.** `TestACopyUsesTheSavedDistributorsOnlyWithAnUpstreamWhichTheyCameBy` and
`TestALaterEpochIsHeededFromAStrangerOnlyOnceNobodyLeadsTheNodesOwn` in `internal/replication`, seen to fail without the fix.

**Cost.** After a real promotion, a follower whose listed upstreams are all gone may find the new epoch some seconds later. A node that is
moved and given only new upstreams at once borrows none until it has reached one of those.

**Weighed, or tried and failed.** Heeding new epochs only through listed upstreams would strand the replicas of a relay that was lost with
the primaries. The directory's identity cannot guard the list, since a reboot changes it.

The first fix dropped the list from a node's own data too, and [so stranded a replica](repointed-replica-cannot-borrow.md).
