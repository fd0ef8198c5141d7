# Primaries that all start from old disks confirm a second write at a used position

- **Root:** 2
- **Grade:** 1
- **State:** partly fixed

**Found by** reasoning, and shown by an independent, model-run test of the operator's tools, at 9cc68fa.

**How it showed.** The data directories of all three primaries were replaced by older copies while the followers were
down. A deleted branch showed, and a position was used twice.

**Cause.** A voter asked only the other voters whether its disk was old.

**Fix.** A voter keeps [a milestone](../a-milestone-outside-the-data.md) outside its data directory. If no voter has
that entry, they wait for `promote`. If the configuration's directory is read-only the milestone goes beside the data,
and a voter that may write in neither place does not start. If the milestones are rolled back too, a running follower
stops the group before it answers, since a cold start waits for the followers' reports. An independent, model-run test found followers that
came too late for that, because their dials had gone unanswered and the kernel repeats those ever more rarely. So a dial
now begins a further attempt each second. A group that knows no follower waits too, since its copy may be from before
the first one joined. So does one with an empty log, unless it has never had an election.

What is left has no fix. With every machine rolled back and every follower out of reach, each bit that the voters can see
is as it was after an ordinary power loss at the time of the copy. A rule that refused the one would refuse the other,
and so no cluster could start while a follower is down. A copy that was never started is in the same way a new cluster,
and a machine that is put back with its memory is one that was paused. Those two could be given the same 2 s, at each
first start and after each pause. That would save only the writes of the second before a running follower dials, and was not built.

**Test.** `TestVotersThatAllHaveOldDisksWait` in `internal/primary`,
`TestMachinesThatAreRolledBackWholeAnswerNobodyWhileAFollowerRuns` in `test/operations`, both seen to fail without the
fix, as were `TestAGroupThatKnowsNoFollowerStillWaitsForOneAfterAColdStart`, `TestAGroupThatHasRunWaitsForFollowersEvenIfItsLogIsEmpty`, and
`TestAVoterKeepsItsMilestoneWhereItCanWriteOrDoesNotStart` in `internal/node`.
`TestAMachineThatComesBackIsReachedByALaterAttempt` in `internal/replication/peer` covers the dials.
`TestMachinesThatAreAllRolledBackWholeWait` shows what is left.

**Cost.** One small file is written each second in which the log grows. After a cold start, clients wait until every
follower has reported, for at most 2 s. A cluster without followers waits the whole 2 s.

**Known issue.** If the machines of all primaries are rolled back whole, they wait at most 2 s for followers. Then they
take writes on the old data until a follower that has more reaches them. Machines that are put back with their memory,
or to before their first start, do not wait at all. Run `promote` after any such restore.
