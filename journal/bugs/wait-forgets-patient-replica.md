# After a new term, `wait` passes while a cut-off joined replica still serves a deleted branch

- **Root:** 11
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of joined replicas, at b8a9ce93.

**How it showed.** A replica that had joined with `max_staleness = "10m"` was cut off, and the primary restarted. `wait` exited 0 for a
delete, and the replica went on serving the branch.

**Cause.** Only a leader's memory had a replica's limit on staleness. A new leader took its own in its place.

**Fix.** The roster keeps the limit. It is committed with the replica's join, and so before its first proof. A limit that is raised in a
running replica is committed with the next progress, within 5 s of the report. Passing it from leader to leader, as is done with silence,
would not outlast a restart of all primaries.

**Test.** `TestANewLeaderKnowsHowLongACutOffReplicaMayAnswer` in `internal/replication/roster`.

**Cost.** An optional field in a join and in the roster, which an earlier release drops.
