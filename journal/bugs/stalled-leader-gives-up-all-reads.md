# When the leader's disk and another stall, every node refuses all reads

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the stated limits, at 34803198. 49fb151c has it too.

**How it showed.** The filesystems of the leader and one other of three voters were frozen. All voters refused plain reads, and after `max_staleness` so did the followers.

**Cause.** The leader handed over as soon as one voter was fit. The heir's term deposed it, but both other votes waited for the stalled disks.

**Fix.** A leader whose disk hangs hands over only if a majority without it says that it could vote and take entries. Each voter says so five times a second.

**Test.** `TestAVoterAnswersAllButLatestReadsWhileStalledDisksHoldAWrite` and `TestALeaderWhoseDiskStallsStaysIfAnotherStallsSoonAfter` in
`internal/primary`, seen to fail without the fix.

**Cost.** One field in the voters' pulses. An election still needs the disks of a majority, so reads end if
the leader dies during the stall, or a second disk stalls within half a second of the handover.

**Tried and failed.** At first that majority had to be fit, and to have saved the log. A voter that [copies from the stalled leader](snapshot-from-stalled-leader-stops-group.md) is
neither, and would have waited for ever.
