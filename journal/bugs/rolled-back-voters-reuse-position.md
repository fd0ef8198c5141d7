# Voters that are all rolled back without a trace use positions again

- **Grade:** 1
- **State:** open

**Found by** an independent, model-run test of the stated limits, at 49fb151c.

**How it showed.** Three voters were put back while their relay was down: with their memory, or to before the relay first ran. They showed a deleted branch, lacked a confirmed row, and confirmed position 4 again.

**Cause.** The group waits only 2 s if half of the voters have their memory, or if it knows no follower.

**Fix.** In part: [copies of files now wait](copied-primary-stops-waiting.md), so the case that showed the bug passes. It stays open for the
snapshot of a whole machine or disk, and for a copy whose known followers all lag behind one that came later. The relay stops the group when it returns, and keeps its own history.

**Test.** `TestARolledBackPrimaryAnswersNobody` in `internal/primary`, as an expected failure.

**Cost.** None.

**Tried and failed.** All that knows of the later writes is down. So the voters have the same disks, memory and messages as after a plain restart at the moment of the snapshot, when they must serve.

| Evidence or rule | Why it fails |
|---|---|
| [The files' times of birth](reboot-witnesses-lag.md) | The snapshot of a machine keeps them |
| A wall clock that has gained on the boot clock | It is corrected at any time after the restore, or never. A step of the clock, or a paused machine, looks the same |
| Waiting for every follower at each start | One dead follower would stop each restart, and it does not help where none is known |
| Waiting at each start for [one follower that was in step](reboot-witnesses-lag.md) | Stop the primaries and then their only relay, and start the primaries: they have the snapshot's bytes, and would wait |
| A new epoch at each start | No position would be used twice, but the only whole copy would become the fork, and nobody would be told |

**Checked.** A second, model-run reading found that the argument holds for snapshots. No addition to a format helps: whatever the voters
write after the snapshot goes back with it, and whatever they wrote before is in both histories. Only a counter outside all of their
machines would differ, and waiting for that at each start is the third row.
