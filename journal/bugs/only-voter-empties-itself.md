# A voter sets its damaged data aside though no majority is left to give it back

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of changes of voters, at 49fb151c.

**How it showed.** `voter add` had an only primary read an old log entry with a wrong byte. It moved its store and its Raft log to `damaged/`, and waited at position 0. One of three did the same while another was dead, and so stopped the group.

**Cause.** Learners counted as voters, and any leader was enough, even the damaged voter itself.

**Fix.** A running voter gives up its data only when a majority without it has saved more than its log has, as one that is short of room does (`primary/room/damaged.go`). It first sits out, so that its log ends, and has the group
commit one more entry, so that two cannot leave on each other's word. One that cannot open its data goes by the number of voters in its milestone.

**Test.** `TestAnOnlyVoterKeepsItsDamagedDataThoughItHasALearner` and `TestADamagedVoterKeepsItsDataUntilADeadOneIsReplaced` in `test/operations`; the seeded `TestADamagedVoterGivesUpOnlyWhatAMajorityHasAndAtLastDoes` in `internal/primary/room`.

**Cost.** A damaged voter answers nothing for about a second before it copies. Two damaged voters of three both keep their data, and go on serving what they can.
