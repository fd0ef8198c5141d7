# A former leader's count of time lets the floor rise early

- **Grade:** 3
- **State:** fixed

**Found by** the simulator with real voters, in one order of `TestAStarvedLeaderGivesWay`. 10173b19 has the same code.

**How it showed.** With a `min_history` of 1 s, the floor reached an entry that was 0.86 s old.

**Cause.** A starved leader lost the lead while its command of progress was pending, and sent that to the next one. The command sampled the log 160 ms into the new leader's interval, which then counted in full towards the sample's age. The error is at most two intervals, or 10 s with the defaults.

**Fix.** The command names its term, and is refused in any other. The next one makes up for it.

**Test.** `TestAFormerLeadersProgressDoesNotCount` in `internal/primary`, seen to fail, and that order of the simulation: 3768272324.

**Cost.** The command has a few more bytes. Those in older Raft logs count as before.
