# A replica with room for one import stays full when its branch is forced to another

- **Grade:** 2
- **State:** fixed

**Found by** reading the code, at 49fb151c. An independent, model-run test of the core then showed it with `dolt_reset --hard`.

**How it showed.** A bot filled a replica, and its branch was reset to main. The replica stayed full with 1 MB of live data, and read that
through.

**Cause.** It keeps the branch's last present commit until it has the new one.

**Fix.** After a fill that did not fit, the node reads through the commits that it lacks. If a ref no longer descends from its kept commit,
it reads the rest too, and so learns what the two share and what the new one needs. It gives the old one up only if a dry run of the
collection shows that the new one will then fit, and that at least a sixteenth of the store comes free.

**Test.** `TestAReplicaWithRoomForOneImportFollowsAForceToAnother` and the test after it, in `internal/replication/follower`. They replace
an expected failure in `internal/store`, which asked the store to decide by itself.

**Cost.** That data crosses the link twice. Until it has come, a promotion of this node would delete the branch, and not take it back to
before the force. A survey gives up past 1,024 commits in a row or four million chunks.

**Weighed, or tried and failed.** Giving up the old commit of every forced ref [lost a branch that was only
amended](full-replica-drops-amended-branch.md).

The first version measured the room while the survey's chunks were still in the disk cache, and so seldom traded imports of one size. An independent, model-run
test of the fix found that. `TestAFullReplicaTradesOneImportForAnother` in `test/faults` has both on one real disk.
