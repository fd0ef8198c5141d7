# A full replica pruned no log, so branch churn took its last block

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of small disks, at 49fb151c.

**How it showed.** A branch outgrew a replica's disk of 24 MB, and 24,000 other changes followed. After that branch's
delete the replica could neither write nor collect. Restarted, it refused all reads.

**Cause.** A replica never pruned past the start of a gap, and entries could use all of the reserve.

**Fix.** On a full disk every follower prunes across a gap. The manifest then keeps, for the lacking refs, the
latest commit that each builds on, or the pass would drop all their data. A replica whose log reaches the last part of
the reserve drops it, wherever the floor is.

**Test.** `TestAFullReplicaPrunesTombstonesWhereverTheFloorIs` in `internal/store`.

**Cost.** Until it has room again, such a replica refuses reads of the log that it dropped.
