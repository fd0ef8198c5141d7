# After a follower is promoted, `wait` passes while a joined replica still serves the old state

- **Root:** 2
- **Grade:** 2
- **State:** fixed

**Found by** a model's reading of [the fix for other followers](wait-forgets-followers-after-promotion.md), and then shown with real
processes.

**How it showed.** The only primary was lost, a relay was promoted and took a write, and `wait` passed. A replica that had joined with a
token, and followed the lost primary, still answered without that write.

**Cause.** Such a replica is in neither `--dir` nor the log, so the promoted node had no record of it.

**Fix.** In a cluster that has tokens, `wait` does not pass until the leader's limit on staleness has gone by since the promotion. A
stand-in member of the roster was weighed, but it would show in the status as a lost replica.

**Test.** `TestAfterAPromotionWaitOutlastsAJoinedReplicaThatNobodyKnows` in `test/operations`, seen to fail without the fix.

**Cost.** In such a cluster `wait` passes 30 s after a promotion at the earliest, or as long after as `max_staleness_cap` allows. It
does not cover a replica with a looser limit of its own.
