# In an upgrade from 1252a5d, a write that the steps allow makes upgraded followers fail reads

- **Root:** 2
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 9cc68fa.

**How it showed.** An update of 200 rows, or a branch at an old commit, left an upgraded replica failing reads.

**Cause.** 1252a5d lacks the services by which later releases load chunks. The steps allowed small writes, but whether an entry
carries its chunks depends on bytes and on what was collected.

**Fix.** A node whose source has no such service asks it by the one that 1252a5d has
(`internal/replication/transfer/oldsource.go`). At first only the steps were changed, to stop all writes, which nothing enforced.

**Test.** `TestANodeGetsWhatItLacksFromAnUpstreamOfTheFirstRelease` in `internal/replication/follower`, seen to fail without the
fix. The script that showed it passes, and so did commits of 20 MB at each step of the upgrade of a chain of four nodes.

**Cost.** Each such load has a connection of its own, and no deltas.
