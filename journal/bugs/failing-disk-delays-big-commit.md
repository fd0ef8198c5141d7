# A big commit is refused while a quiet leader's disk stalls

- **Grade:** 3
- **State:** fixed

**Found by** the tracing of late answers in an outside storm with disk faults, at 6290ba6a. 49fb151c has it too.

**How it showed.** In the storm, two `COMMIT`s of 5,000 rows at a sound voter took 15 and 20 s while another voter's disk failed. That had
another cause, which is below. But in a cluster that had been quiet for `min_history`, and whose leader's disk was then frozen, such a commit
was refused after 34 s.

**Cause.** A write waits for the leader's copy of its chunks before it is proposed. A leader learns that its disk has stalled only from an
entry that it cannot save, and a quiet log has no periodic ones.

**Fix.** While chunks go ahead of a write, a log that stands still for 2 s is given an entry that changes nothing. The leader then gives
way, and the commit lands after 4.4 s.

**Test.** `TestABigCommitLandsWhileAnotherVotersDiskStalls`, seen to fail.

**Cost.** At most one small Raft entry every 2 s for each such write.

**The storm's late answers came from slow disks at the sound voters.** All voters' disks were images on one disk that other storms used too.
The storm's own probe of it shows a median sync of 1 to 6 ms in the first minute, and 83 to 221 ms from 90 to 150 s. Writes of one row then took 1 to 4 s.
A set case separates the two. It has three voters on loop devices whose flushes take a set time, and eight small and two big writers at two
of them. The fault hits the third, which leads, for 12 s. Each was run once, for 36 s, and gives the slowest commit of 5,000 rows:

| Each flush takes | Fault | 55d2a0c8 | 49fb151c |
|---|---|---|---|
| no time | frozen | 2.3 s | 0.7 s |
| no time | errors | 0.9 s | not run |
| 20 ms | none | 2.5 s | not run |
| 200 ms | none | 18.4 s | 18.5 s |
| 200 ms | errors | 19.7 s | 15.8 s |

So the time follows the flushes, with or without the fault. Fewer syncs for a big commit would shorten it, which was not tried.
