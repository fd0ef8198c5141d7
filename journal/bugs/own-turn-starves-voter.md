# After a cut from the leader, the writes of a busy branch hang at that voter

- **Root:** 10
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run storm, at cffe5d50. 9cc68fa refused those writes, since Raft did not yet go round a cut link.

**How it showed.** A voter 20 ms from the others lost its link to the leader for 6 s. Long after that, the others confirmed 3,400 writes in
30 s and it none, with no error.

**Cause.** A voter that could not ask the leader took the branch's turn in its own queue, which keeps nobody else off. It never asked
again, lost every race, and held up its other writers.

**Fix.** A voter asks the leader by way of a third voter whenever Raft's messages go that way, so it keeps its place in the leader's queue
while the cut lasts. A turn in its own queue is traded for the leader's as soon as that can be had. The trade alone would have left the
writes hanging for as long as the link was down.

**Test.** `TestATurnOfTheVotersOwnQueueIsTradedForTheLeaders` in `internal/sql/vcs`, and
`TestAVoterThatLosesItsLinkToTheLeaderLeavesNoWriteInDoubt` in `test/faults`.

**Cost.** One small service between voters.
