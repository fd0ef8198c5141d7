# After a restore, `wait` passes without a replica that joined later and serves without proof

- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of the operator's tools, at 49fb151c.

**How it showed.** `wait` exited 0 with "0 of 0", while that replica, which was cut off, served a deleted branch.

**Cause.** The backup is older than the replica's waiver, and the replica never grows too stale to answer.

**Fix.** In part. If the backup shows that the cluster has had tokens, `promote --dir` refuses until `--all-named` says that each joined
replica is stopped or named with `--survivor`, which makes it count. The case that showed the bug passes so.

A primary also names the replicas that have waivers in its milestone file, which lies outside the data directory. A promotion there counts them, with no word of an admin's.

It stays open where that file is lost too: for a backup from before the first token, and for a restore that names no node, which is how a backup is tried out.

**Test.** `TestAfterARestoreWaitCountsAReplicaThatServesWithoutProofAndJoinedLater` and
`TestAfterARestoreOnTheSameMachineWaitCountsSuchAReplicaUnasked` in `test/operations`, seen to fail without their parts.
`TestAfterARestoreOnAnotherMachineWaitCountsSuchAReplicaToo` has both open cases as expected failures.

**Cost.** The restore of a cluster that has had tokens needs `--all-named`, as its other promotions do. A replica that the file names, and that never
returns, must be forgotten. Each change of a waiver writes that file.

**Tried and failed.** The backup has the same bytes whether or not such a replica joined later, even if it is from
before the first token. So the only sound rule fails `wait` after every restore until an admin vouches, which breaks the
runbook's restore for the clusters that have no such replica. It was not built. Without `--dir`, the restore on a new machine has the same inputs as the
runbook's trial of a backup, which must need nobody's word.

**Checked.** A second, model-run reading found that the argument holds. The replica sends nothing, all who knew of it are lost, and the backup
was written before it joined, so no format helps. `wait` must pass where no replica joined, and so it passes here. To make the waiver expire would
break `serve_without_proof`.
