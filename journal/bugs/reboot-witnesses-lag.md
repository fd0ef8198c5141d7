# Followers that lag vouch for a primary whose disk was rolled back

- **Grade:** 1
- **State:** open

**Found by** an independent, model-run test of the stated limits, at 49fb151c.

**How it showed.** A primary was put back and rebooted while the only follower with its last writes was out of reach: a relay beside two that lagged, or a joined replica. It showed a deleted branch, and used a position again.

**Cause.** After a reboot the group waits only for most relays, and for no joined replica.

**Fix.** In part. A file in the data directory holds its own time of birth, which no copy keeps. If most voters have no memory and their files are copies, the group waits for every follower in its roster, or for an admin.

The snapshot of a whole disk keeps that time. So the roster also records which followers are in step, within a few seconds of each change, and after
a reboot one of those must report, beside most relays. Followers that were away or stale at the snapshot no longer suffice.

It stays open for such a snapshot in three cases: a follower that reports was in step and got nothing afterwards; none [counted as in step](orderly-stop-waits-for-gone-replica.md); or all
followers joined by tokens. A follower that has more still stops the group when it comes, and keeps its own history.

**Test.** `TestAPrimaryThatIsPutBackFromACopyWaitsForEveryFollower` in `test/operations`, and `TestAfterARebootAMemberThatWasInStepMustReport` in
`internal/replication/roster`. `TestARolledBackPrimaryAnswersNobody` in `internal/primary` has two cases that were seen to fail without the second rule, and each of the three open ones as an expected failure.

**Cost.** If most primaries move to new machines at once while any follower is down, an admin must vouch. So must one if no follower that was in step
returns after their reboot. Each change of step takes an entry of the Raft log.

**Tried and failed.** Three rules for the wait after a reboot were built. Each ran against the three open cases, and on the real programs against a power loss
after which one replica never returns: once a listed one beside its relay and a sibling, and once a cluster's only, joined, one.

| Wait for | Open cases cured | After the power loss |
|---|---|---|
| every follower in the roster | all three | both groups answer nobody |
| every follower that was in step | the first and the third | both groups answer nobody |
| all followers but one | none | both serve |

No rule can do both. Let F be a follower without which the group must serve after a power loss: by "Recovers" that is any one replica, or any minority of the relays.

1. In one history everything loses power at a moment T, and all but F start again.
2. In another the voters' disks are copied block by block at T, and all followers but F lose power. The voters confirm a write, which reaches F. Then they and F lose
   power, the copies are put back, and all but F start again.

Every node that runs has the same bytes and clock, and gets the same messages in both, whatever it recorded before T. So the group serves in both, and in the second without the write.
That holds for each of the three cases. To confirm a write only once most relays have it would rule the second history out, but then followers stop writes.

A bounded wait only moves the moment of that choice. Followers could record when they last heard the voters, and show a disk that is older. That narrows the
second history to followers that left just after T, to which any write after T narrows it already.

**Checked.** An independent, model-run test of the fix restored the files over the old ones, which keeps their times of birth. The marked file is now made anew at each start
(`TestAMarkOfAnEarlierRunThatIsCopiedOverTheFileIsACopy`, seen to fail without that). Such a copy still passes if it was taken in the primary's last run.

A second, model-run reading found that the argument holds for disk snapshots, also where the follower joined by a token: such a replica
often dies in the same power loss, and never returns under its name. For copies it found [a hole](copied-primary-stops-waiting.md), which is closed.
