# Primaries that all start from old disks confirm a second write at a used position

- **Root:** 2
- **Grade:** 1
- **State:** fixed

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

That left machines that are rolled back whole, with every follower out of reach for 2 s. An earlier version of this page said that it had no
fix, since the voters see the same as after a power loss. That is true, but the cluster can afford to treat both with care. A voter now
keeps the milestone [in memory too](../a-milestone-in-memory.md). If most have none, the group waits for most of its relays, or for an admin.

A machine that is put back with its memory is one that was paused, and a copy from before the first follower is a sound cluster, bit for bit. The
promises assume that a majority keeps its disks, so those are in the runbook.

**Test.** `TestVotersThatAllHaveOldDisksWait` in `internal/primary`,
`TestMachinesThatAreRolledBackWholeAnswerNobodyWhileAFollowerRuns` in `test/operations`, both seen to fail without the
fix, as were `TestAGroupThatKnowsNoFollowerStillWaitsForOneAfterAColdStart`, `TestAGroupThatHasRunWaitsForFollowersEvenIfItsLogIsEmpty`, and
`TestAVoterKeepsItsMilestoneWhereItCanWriteOrDoesNotStart` in `internal/node`.
`TestAMachineThatComesBackIsReachedByALaterAttempt` in `internal/replication/peer` covers the dials.
`TestAVoterWhoseDisksAreAllRolledBackRemembersEvenItsLastWrite` and `TestAfterARebootOfMostVotersTheGroupWaitsForAWitnessOrAnAdmin` in
`internal/primary`, and `TestAfterARebootThePrimaryWaitsForMostRelays` in `test/operations`, were each seen to fail without their parts.

**Cost.** One small file is written each second in which the log grows. After a cold start, clients wait until every
follower has reported, for at most 2 s. A cluster without followers waits the whole 2 s. After a reboot of most primaries, the group is down for as long as half of the
relays are out of reach, unless an admin vouches for it.
