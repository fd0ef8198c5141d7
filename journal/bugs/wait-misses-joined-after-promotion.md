# After a follower is promoted, `wait` passes while a joined replica still serves the old state

- **Root:** 2
- **Grade:** 2
- **State:** fixed

**Found by** a model's reading of [the fix for other followers](wait-forgets-followers-after-promotion.md), and then shown with real
processes.

**How it showed.** The only primary was lost, a relay was promoted and took a write, and `wait` passed. A replica that had joined with a
token, and followed the lost primary, still answered without that write.

**Cause.** Such a replica is in neither `--dir` nor the log, so the promoted node had no record of it.

**Fix.** `wait` does not pass until the leader's limit on staleness has gone by since the promotion. A
stand-in member of the roster was weighed, but it would show in the status as a lost replica.

**Test.** `TestAfterAPromotionWaitOutlastsAJoinedReplicaThatNobodyKnows` in `test/operations`, seen to fail without the fix.

**Two gaps in that fix.** It first applied only if the log showed a token, and an heir that had stopped before the first one was
seen to let `wait` pass. Refusing the first join until every node knows of a token would close that for all but backups, and would refuse
joins while any listed node is down. So the wait follows every promotion
(`TestANodeThatStoppedBeforeTheFirstTokenAllowsForJoinedReplicas`). And a replica with a looser limit than the leader's outlasted it, so the
log records such a one (`TestTheLogRecordsAJoinedReplicaWithALooserLimitThanTheLeaders`).

**Cost.** `wait` passes 30 s after a promotion at the earliest, or as long after as `max_staleness_cap` allows.
