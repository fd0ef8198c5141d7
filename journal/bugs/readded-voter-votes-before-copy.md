# A former primary that comes back with its disk gets its vote before it has the new data

- **Root:** 1
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run storm of changes of voters, at 9cc68fa.

**How it showed.** Two voters that had been removed replaced two others, behind slow links. Each voted within 2 s with
none of a later commit, and the loss of the third voter lost it.

**Cause.** A learner was promoted when it said that it was fit, which means only that its Raft log is sound. The
leader's memory of that also outlasted the learner's process.

**Fix.** The learner itself must answer, after the change is first considered, that it has a sound log and has applied
all that was then committed. A restart's probe ends the leader's belief that it is fit. Adding a member again no longer
cancels its replacement of another.

**Test.** `TestAFormerVoterGetsItsVoteBackOnlyWithTheData` in `internal/primary/consensus`, seen to fail without the
fix.

**Cost.** None.
