# The dashboard cuts rows off with no sign

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** On a phone a branch's life ended without a word. A node's link ran into its finding's sentence, and a
joining replica stretched the chart.

**Cause.** A phone draws no scroll bar, the link was appended, and a starting node's lag was the age of the log.

**Fix.** The page counts the rows out of sight, links the name where it stands, and leaves starting nodes out of the
lag.

**Test.** `TestAJoiningReplicaIsNotTheWorstLag` and `TestAHeadlineLeadsWithTheNodesInTrouble` in `internal/node/httpapi`
were seen to fail without the fix. `TestAPhoneSaysHowManyRowsOfALifeAreOutOfSight` was not run without it.

**Cost.** None.
