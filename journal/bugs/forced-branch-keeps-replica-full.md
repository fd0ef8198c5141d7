# A replica with room for one import stays full when its branch is forced to another

- **Grade:** 2
- **State:** open

**Found by** reading the code, at 49fb151c.

**How it showed.** In a test of the store. The replica reads the new data through, and is not whole until it gets more
room or the branch is deleted.

**Cause.** It keeps the branch's last present commit until it has the new one.

**Fix.** None yet. It would have to learn how much the two commits share before it gives up the old one.

**Test.** `TestAFullReplicaMakesRoomForABranchThatWasForcedToOtherData` in `internal/store`, an expected failure.

**Cost.** None.

**Tried and failed.** Giving up the old commit of every forced ref
[lost a branch that was only amended](full-replica-drops-amended-branch.md).
