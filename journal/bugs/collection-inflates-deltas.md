# After an amend, every pass filled the disk and failed

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of small disks, at 49fb151c.

**How it showed.** 100 branches of an amended commit took 30 MB on a disk of 300. Once the commit before the amend was
garbage, no pass succeeded, so deleted space never came back.

**Cause.** A pass stored every delta of a dead base whole, and claimed no room for that.

**Fix.** One survivor is stored whole, and its siblings become deltas on it. The pass counts that room before it hides
anything, and marks the bases for which there is none, with all under them.

**Test.** `TestBranchesOfAnAmendedCommitStaySmallOnceItIsCollected`, `TestAPassFreesWhatItCanWhenNewBasesWouldNotFit`
and the seeded `TestScatteredEditsAgainstModel` in `internal/store`.

**Cost.** A pass that finds garbage reads its deltas once more. On a nearly full disk, dead bases stay until there is
room.
