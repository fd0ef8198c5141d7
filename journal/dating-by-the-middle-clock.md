# Dating entries by the middle clock

**The problem.** One voter's clock was 40 s ahead for one write. `undo` to a time a second later then took back two
confirmed writes, since it stops at the first entry that is dated later. The write's own voter dated it, and the leader
mended only a time that looked 50 ms to a minute late by its own clock.

| Who dates | One wrong clock | Verdict |
|---|---|---|
| The write's voter | decides | What there was |
| The leader, never below the last entry | decides if it is the leader's, and one that is a year ahead stops the times for a year | No |
| The leader, with voters that refuse a time far from their own | stops writes, until another leads | No: a jump of a clock excuses no refusal |
| The middle one of the times in the acknowledgements | is outvoted | No: the entry is made of the command's bytes, which are fixed before any acknowledgement. It would take a second round |
| The middle one of all voters' clocks, as the leader knows them | is outvoted | Taken |

These were argued, and only the last was built. It adds no message to a write. Each voter keeps, for every other, an
interval for the moment at which that one's clock says that this machine booted. A jump of its own wall clock thus moves
only its own vote, at once.

**Choices within it.**

- *Round trips, not stamps on pings.* A leader that wakes from a pause reads old pings, and would find all other clocks
  slow. An answer bounds the clock on both sides, and a slow answer is intersected with what was known.
- *The own clock where the intervals allow it.* With sound clocks the times are what they were, to the microsecond. A
  commit's date then still lies just before its entry's, which `AS OF` a date from `dolt_log` relies on.
- *A margin in the entry.* Two clocks that disagree, or a lone one that has jumped, cannot tell the time. Writes go on with
  the earlier of the two, and the entry says how much later it may be. Readers refuse those times.
- *Times may go back after a day.* Holding them for ever would let one fault of a shared time server freeze them for
  years. Readers treat that step like any disorder.

**Old logs.** Nothing near a time shows that an entry far away is out of order: a binary search can land on a slow entry,
and see order on both sides. So `repo.Timeline` reads the log once for each process, and notes the stretches of
time that the log went through twice. Refusing only those times was not enough. An entry made at second 10 and dated 50,
followed by one at 20, makes second 15 wrong too, so the quiet times on both sides are refused as well. Disorder under
0.25 s is let through: earlier releases have it between any two concurrent writes.

The first version read the whole log in any case, at roughly 2.5 µs an entry. A day at 200 changes a second would have
kept an `undo` waiting for 40 s. So each entry now says from which position on the log is in order, for 1 to 4 bytes. Only
the log from before the upgrade, or from before the last time that the clocks fell behind it, is still read.

**What it costs.** Rough figures from a busy machine, for three voters, with the fencing tokens and the origin's unpacking:
one writer had 397 to 633 inserts a second before and 526 to 813 after, and 32 writers 2,002 to 2,756 and 2,174 to 2,616.
That is within the noise. `AS OF` a time just after 35,000 writes fell from over 100 ms to 3, since it no longer reads
the minute before its time.

**The reader's clock.** A node remembered by its own clock when it had last asked the leader about writes in flight. With
a fast clock it took a time for settled that had not come. The answer now has the primaries' time.

**A lone voter and its followers.** Each report has the follower's clock, and repeats a stamp of the voter's boot clock from its
last proof. That is a round trip, both halves of which are signed, so a relay has one vote and no more.

| Followers' clocks | One wrong machine | Verdict |
|---|---|---|
| Vote as voters' do | With two followers on it, it dates every write wrongly, in silence | No |
| Only those of direct followers count | A lone relay is always in a tie with its voter | No |
| All count, but only for the margin | Costs refused times and a finding, and only if it has half of the nodes | Taken |

**What no design can see.** A clock that was wrong and left no disorder: that of a node with no other in touch, if it was wrong from its start,
or under an earlier release one that erred by less than the gap to the next entry. A commit's date is still that of its own
voter, as in Dolt. Neither `undo` nor `AS OF` a time at which a branch existed goes by it, except to mean the commit that has
exactly that date.

## Corner cases

### When the clocks disagree

Each voter asks the others for the time twice a second, and notes the answers against its own boot clock. The leader
dates a write by the middle one of all the clocks, so one that is wrong, or jumps, moves no time by more than a round trip.
A silent voter's clock counts for 10 minutes more. A voter whose clock is over 0.25 s off reports the problem `clock`.

| Case | The entry's time |
|---|---|
| The middle two of an even number of clocks are over 0.25 s apart | The earlier one. The entry records the later one as its **margin** |
| A voter knows no other clock, and its own has jumped in the last 5 minutes | The same, with its clock as it would be without the jump |
| A lone voter's clock is over 0.25 s from the middle of its own and its followers' | Its own time, with a margin that reaches that middle, but back only to the last entry whose time another clock confirmed. If the last entry seems to lie in the future, the voter makes one more to say so. If they or added voters say that it is slow, it records by how much in a ref, as a margin for the entries that no clock had confirmed, and takes that back if they come to agree with its unchanged clock. Followers tell the time in their reports. Neither a listed one's silence nor a restart ends a doubt. `forget` ends it for later entries. Joined replicas count only while no listed follower does. A tie counts only as far as drift explains it, if the voter had a majority before |
| The clocks are behind the last entry | That entry's time, so times rise with positions. Over 0.25 s, that is recorded as a margin too. Over a day, times go back |

`AS OF` and `undo` refuse a time within a margin, or beside entries that are over 0.25 s out of order, as those of earlier
releases may be. Each entry says from which position on the log is in order. A node reads the part before that at the first
`AS OF` a time after its start, and `undo` does so each time.
