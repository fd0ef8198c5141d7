# After a follower's promotion, `wait` passes while a joined replica serves without proof

- **Root:** 2
- **Grade:** 3
- **State:** fixed

**Found by** reading, as what was left of [the same fault without a promotion](wait-drops-unproven-joined-replica.md).

**How it showed.** A joined replica had `serve_without_proof`, and listed only the primary. That was lost, and a relay was promoted, with the
replica named by `--survivor`. The replica never reached the new primary and went on answering, and `wait` exited with 0 after 10 s.

**Cause.** Only the voters' roster had the setting. The new roster got the replica's name and role, and let it go by its silence.

**Fix.** A node's status now shows the setting, and the promotion puts it in the new roster. `promote` already demands that every joined replica is named.
Putting the setting in the log was weighed. It would also cover a replica that the operator leaves out, but each start and stop of such a
replica would then make an entry.

**Test.** `TestAfterAPromotionWaitCountsANamedJoinedReplicaThatServesWithoutProof` in `test/operations`, seen to fail without the fix.

**Cost.** None. A replica that `promote` could not reach [needed the log after all](promotion-misses-unreached-replica.md).
