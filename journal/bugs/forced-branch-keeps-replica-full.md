# A replica with room for one import stays full when its branch is forced to another

- **Grade:** 2
- **State:** open

**Found by** reading the code, at 49fb151c. An independent, model-run test of the core then showed it with `dolt_reset --hard`.

**How it showed.** A bot filled a replica, and its branch was reset to main. The replica stayed full with 1 MB of live data, and read that
through.

**Cause.** It keeps the branch's last present commit until it has the new one.

**Fix.** After a fill that did not fit, the node reads through the commits that it lacks. If a ref no longer descends from its kept commit,
it reads the rest too, and so learns what the two share and what the new one needs. If a dry run of the
collection shows that the old one will give the room back, it fetches the new one into at most half of its reserve. That cures the reset.
What is left is new data that does not fit even there. The replica then reports `disk` and reads it through, until it gets more room, or
the branch is deleted and made again.

**Why the rest stays.** A disk that cannot hold both commits has neither at some moment between the two. If the other nodes are lost then,
the branch is gone, and no node can know beforehand that they will not be.

**Test.** `TestAFullReplicaFollowsForcesToLittleData` in `internal/replication/follower`. `TestAFullReplicaKeepsAForcedBranchsDataUntilItHasTheNew` has the
expected failure. Both force twice.

**Cost.** That data crosses the link twice. A survey gives up past 1,024 commits in a row or four million chunks.

**Weighed, or tried and failed.** Giving up the old commit of every forced ref [lost a branch that was only
amended](full-replica-drops-amended-branch.md).

Giving it up once the new one was known to fit was built too, and [could lose both](trade-loses-both-versions.md).
