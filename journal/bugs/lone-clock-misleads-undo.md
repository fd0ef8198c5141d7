# A cluster's only node, whose clock is wrong from its start, makes `undo` and `AS OF` take the wrong state

- **Grade:** 1
- **State:** open

**Found by** a model-run reading of what the journal and the documents admit, at 49fb151c.

**How it showed.** With a lone primary's clock an hour slow, a write was dated before a time that it followed, and that time was not
refused as doubtful.

**Cause.** Entries are dated by [the middle one of the voters' clocks](../dating-by-the-middle-clock.md), and a lone voter's was
the only one.

**Fix.** A lone voter now compares its clock with its followers'. Where they disagree it reports `clock`, and its entries get margins, so the
times in doubt are refused. A doubt lasts while the followers are silent, and [reaches back](first-write-escapes-clock-doubt.md) to
what a fast clock dated before they spoke. For a slow clock, the leader records a ref that gives each unconfirmed entry of the epoch the margin that it lacks.
A doubt also outlasts a restart. Within half a second the voter saves its followers' names and offset in the file `CLOCK-DOUBT`. The next process
acts as if they had just said that again, [until any tells its time,](resumed-doubt-outvotes-live-follower.md) unless the clock has been set to theirs in the same boot. So a start reads no log for it.
A clock that is [slewed](slewed-clock-passes-for-unchanged.md) counts as changed, like one that is set.
What is left is a voter that has heard no other node since its clock went wrong, and one whose followers
[have left or were forgotten.](gone-replicas-clock-doubt-never-ends.md)

**Test.** `TestALoneVotersSlowClockPutsNoWriteBeforeAnEarlierTime`, `TestADoubtOutlastsItsFollowersUntilTheClockIsSet`,
`TestWhatASlowClockDatedBeforeAnyFollowerSpokeIsPutInDoubt`, `TestTheDoubtOfEarlierEntriesEndsIfTheFollowersClockWasTheWrongOne`,
and the seeded `TestALoneVotersReadingHasTheTrueTimeWhicheverClockIsWrong`. For restarts: `TestTheDoubtOfASlowClockOutlastsARestartWhileItsFollowerIsSilent`,
`TestADoubtThatHasEndedDoesNotComeBackAtARestart` and `clocks/doubt_test.go`.
`TestTheSlowClockOfAClustersOnlyNodePutsNoWriteBeforeAnEarlierTime` is an expected failure.

**Cost.** If half of a lone voter's cluster has wrong clocks, times are refused although the voter's is right. If they then fall silent,
that lasts until another follower speaks or they are forgotten. So it does if the voter's clock is set right during a reboot. If the first follower that a lone primary hears has a fast
clock, the times within its error after each earlier entry are refused. That ends when its clock is set, unless the primary has restarted since, or its own clock has been slewed forward.

**Tried and failed.** Not built: one wide margin back to the last confirmed entry, as for a fast clock, needs no ref. But a first follower
that is a second fast would then put the whole past in doubt for good. Nor is a forward jump taken for a sign that the clock was slow, since a
virtual machine that wakes makes one too.

The replicated state was passed over as the place for a doubt, since a backup would carry it to a machine with another clock.

No fix exists for a node that has never heard another. Take a node with a right clock, a write at 11:00 and a read `AS OF` 11:30, made at 13:00. Now let all
that happen an hour later, on a node whose clock is an hour slow. Both nodes see the same bytes and the same readings of their clocks. The
first must show the write, and the second must not. Only refusing every time on every such node would be right for both, and that takes
back the promise. The same holds for a clock that goes wrong while the node is down: an hour more of downtime hides an hour's slowness. Disorder under 0.25 s in old logs is within the tolerance that clocks are promised to.
