# `wait` passes while a joined replica that has just come back serves a deleted branch

- **Root:** 3
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of replication, at 41a8bc7. 9cc68fa has it too.

**How it showed.** A joined replica was cut off until it had left the cluster. It came back, served, and lost its link
again. `wait` for a delete exited 0, and the replica still showed the branch.

**Cause.** The replica kept its start number and got a proof at once. The roster took it in only with the next command
that records progress, up to 5 s later, and `wait` counts members.

**Fix.** A joined replica that has had no proof for `max_staleness`, or 7 s if that is more, joins again before it asks for
one. A join is committed, so an election does not lose it. Its earlier proof stays good meanwhile, for reads with a
looser bound. The leader also counts a follower that has reported and is no member yet, as one of 9cc68fa may be.

**Test.** `TestAJoinedReplicaThatMayHaveLeftJoinsBeforeItsNextProof` in `internal/replication/protocol`, and
`TestATransientMemberThatLivesStays` in `internal/replication/roster`. Both were seen to fail without the fix. The script passes.

**Cost.** After such an outage a joined replica needs one write of the voters before it serves, as after a restart.
