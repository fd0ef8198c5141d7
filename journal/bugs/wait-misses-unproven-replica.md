# After a restore, `wait` passes without a replica that joined later and serves without proof

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 49fb151c.

**How it showed.** `wait` exited 0 with "0 of 0", while that replica, which was cut off, served a deleted branch.

**Cause.** The backup is older than the replica's waiver, and the replica never grows too stale to answer.

**Fix.** Every restore refuses until `--all-named` says that each joined replica is stopped or named with `--survivor`, which makes it count.
So does an order to a running backup over HTTP, until it has `force`.

A primary also names the replicas that have waivers in its milestone file, which lies outside the data directory. A promotion there counts them, with no word of an admin's.

**Test.** `TestAfterARestoreWaitCountsAReplicaThatServesWithoutProofAndJoinedLater` and
`TestAfterARestoreOnTheSameMachineWaitCountsSuchAReplicaUnasked` in `test/operations`, seen to fail without their parts.
`TestAfterARestoreOnAnotherMachineWaitCountsSuchAReplicaToo` had the last two cases as expected failures, and now asserts them.

**Cost.** Every restore needs `--all-named`, and so does the trial of a backup. A replica that the file names, and that never
returns, must be forgotten. Each change of a waiver writes that file.

**Tried and failed.** At first `promote` asked only if the backup showed a token and some node was named. That left a backup from before the first
token, and a restore without `--dir`, which has the same inputs as a trial. The backup has the same bytes whether or not such a replica joined later,
so no format helps, and a waiver that expires would break `serve_without_proof`. Two model-run readings agreed that there was no cure. Both had assumed
that a trial must need nobody's word.
