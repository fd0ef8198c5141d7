# After a restore, `wait` passes without a replica that joined later and serves without proof

- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of the operator's tools, at 49fb151c.

**How it showed.** `wait` exited 0 with "0 of 0", while that replica, which was cut off, served a deleted branch.

**Cause.** The backup is older than the replica's waiver, and the replica never grows too stale to answer.

**Fix.** None yet. Naming the replica to `promote` with `--survivor` makes it count.

**Test.** `TestAfterARestoreWaitCountsAReplicaThatServesWithoutProofAndJoinedLater` in `test/operations` is an expected
failure.

**Cost.** None.

**Tried and failed.** The backup has the same bytes whether or not such a replica joined later, even if it is from
before the first token. So the only sound rule fails `wait` after every restore until an admin vouches, which breaks the
runbook's restore for the clusters that have no such replica. It was not built.

**Checked.** A second, model-run reading found that the argument holds. The replica sends nothing, all who knew of it are lost, and the backup
was written before it joined, so no format helps. `wait` must pass where no replica joined, and so it passes here. To make the waiver expire would
break `serve_without_proof`. To ask for `--all-named` where the backup shows a token would miss the backups from before the first.
