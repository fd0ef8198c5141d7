# When the leader's disk and another stall, every node refuses all reads

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the stated limits, at 34803198. 49fb151c has it too.

**How it showed.** The filesystems of the leader and one other of three voters were frozen. All voters refused plain reads, and after `max_staleness` so did the followers.

**Cause.** The leader handed over as soon as one voter was fit. The heir's term deposed it, but both other votes waited for the stalled disks.

**Fix.** A leader whose disk hangs hands over only if a majority without it is fit, and has saved the log as it was when the stall was declared.

**Test.** `TestAVoterAnswersAllButLatestReadsWhileStalledDisksHoldAWrite` and `TestALeaderWhoseDiskStallsStaysIfAnotherStallsSoonAfter` in
`internal/primary`, each seen to fail without its part.

**Cost.** Such a handover waits for a voter that is catching up. Writes needed that voter anyway. An election still needs the disks of a majority, so reads end if
the leader dies during the stall, or a second disk stalls in the middle of a handover.
