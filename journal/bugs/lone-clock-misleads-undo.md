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
What is left is a voter that hears from no other node between its start and the setting of its clock. That includes one that heard a follower
before a restart, and one whose followers [have left or were forgotten.](gone-replicas-clock-doubt-never-ends.md)

**Test.** `TestALoneVotersSlowClockPutsNoWriteBeforeAnEarlierTime`, `TestADoubtOutlastsItsFollowersUntilTheClockIsSet`,
`TestWhatASlowClockDatedBeforeAnyFollowerSpokeIsPutInDoubt`, `TestTheDoubtOfEarlierEntriesEndsIfTheFollowersClockWasTheWrongOne`,
and the seeded `TestALoneVotersReadingHasTheTrueTimeWhicheverClockIsWrong`.
`TestTheSlowClockOfAClustersOnlyNodePutsNoWriteBeforeAnEarlierTime` and `TestTheDoubtOfASlowClockOutlastsARestartWhileItsFollowerIsSilent` are expected failures.

**Cost.** If half of a lone voter's cluster has wrong clocks, times are refused although the voter's is right. If they then fall silent,
that lasts until another follower speaks, they are forgotten or the voter restarts. If the first follower that a lone primary hears has a fast
clock, the times within its error after each earlier entry are refused. That ends when its clock is set, unless the primary has restarted since.

**Tried and failed.** Not built: one wide margin back to the last confirmed entry, as for a fast clock, needs no ref. But a first follower
that is a second fast would then put the whole past in doubt for good. Nor is a forward jump taken for a sign that the clock was slow, since a
virtual machine that wakes makes one too.

A doubt could be kept across a restart, in the replicated state, until another clock agrees. That was not tried.

No fix exists for a node that has never heard another. Take a node with a right clock, a write at 11:00 and a read `AS OF` 11:30, made at 13:00. Now let all
that happen an hour later, on a node whose clock is an hour slow. Both nodes see the same bytes and the same readings of their clocks. The
first must show the write, and the second must not. Only refusing every time on every such node would be right for both, and that takes
back the promise. Disorder under 0.25 s in old logs is within the tolerance that clocks are promised to.
