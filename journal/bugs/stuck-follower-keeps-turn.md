# A follower whose disk hangs keeps its turn

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** The disk hung during the second run of a 90 MB `UPDATE`, and the branch's writers at the primary waited until
it thawed. They now wait for 2.6 s.

**Cause.** A voter took a turn back only from a follower that lagged, and the turn itself kept the log still.

**Fix.** While its disk is stuck a follower says so beside each ping, and the voter ends its turns
(`replication/uplink/lines.go`).

**Test.** `TestAFollowerWhoseDiskHangsLosesItsTurnsAndLocks`.

**Cost.** While the disk hangs, the follower refuses new writes with 1297.
