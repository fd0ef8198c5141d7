# After a promotion, `wait` misses a replica that serves without proof and was not reached

- **Root:** 2
- **Grade:** 3
- **State:** fixed

**Found by** reading, as what was left of [the fix for one that was asked](promotion-drops-unproven-joined-replica.md).

**How it showed.** A joined replica had `serve_without_proof`. A relay was promoted with `--force`, without asking it. `wait` passed while the replica answered from the old state.

**Cause.** Only the voters' roster and the replica itself knew of the setting.

**Fix.** The leader puts a *waiver* in the log, with the replica's name and start number. A second entry grants it once every voter, and every member that keeps all refs,
has saved the first. The replica heeds the setting only when its own log shows the grant for its process. A promotion makes a member of each name that has a waiver, so `wait` counts it
until it reports or is forgotten. The waiver ends when the process leaves the roster.

| Other way | Why not |
|---|---|
| One entry, heeded at once | A relay that was down meanwhile lacks it. Tried: the second test below fails |
| Hold `wait` after each promotion until the operator vouches | It rests on the word that `--all-named` already gives, and costs every cluster that has tokens |
| Have the replica judge the spread from the leader's picture | Each waiting replica would ask for the whole picture for as long as a node is down |

A join waits up to 4 s for its grant, so in a sound cluster the replica heeds the setting from the start. The first try also waited for the replica's own report, which cannot come before the join ends.

**Test.** `TestAfterAPromotionWaitCountsAnUnreachedReplicaThatServesWithoutProof` and `TestAJoinedReplicaNeedsProofWhileANodeThatDoesNotKnowItCouldBePromoted` in
`test/operations`, each seen to fail without the fix. `TestAWaiverIsGrantedOnceEveryHeirHasSavedItAndEndsWithItsProcess` in `internal/replication/roster` has the rule.

**Cost.** Each run of such a replica makes three entries, and its join takes up to 4 s longer. While a node that could be promoted is down and not forgotten, no further joined replica
begins to heed the setting. A backup from before the waiver, or a node that had left the cluster by then, cannot know of it. The runbook says to stop such replicas before promoting one.
