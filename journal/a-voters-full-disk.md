# A voter's full disk, and its history

## What went wrong

With pruning every 2 s, a voter with 100 MB that met an import of 130 MB downloaded 33 GB in 4.5 minutes: it tried each other voter for
the chunks, then each for a snapshot, and began again after 200 ms. Meanwhile it went on taking entries, up to 256 MB of them, so its Raft
log took the last block. A collection must write before it can remove, so it never recovered. Three voters with 200 MB ate their reserves
with small commits, which nothing refused, and then could not commit the delete.

## Who refuses

A voter cannot refuse an entry for want of room, since the delete comes behind it in the same log. So the write is refused where it begins,
and voters put their room in their pings. The trials are `TestFullVotersRefuseWritesAndGoOnDeleting`, with disks of 100 MB.

| Rule | Outcome |
|---|---|
| Refuse unless a majority has room. A voter past half its margin sits out while the others have room | Two of three cases failed. When the others filled up too, it came back for what it had missed, and took the last block |
| The same, but it stays out; count what waits in memory; ignore the copies of a collection | Two of three failed, now with no disk full. The wrong guess was that equal disks fill together. Each holds seconds of log and is collected out of step, so two always had room while the third was at its peak. That one sat out, and so stopped learning the floor that would have freed it |
| **Any voter refuses, unless a majority has ample room** | No voter sat out. One write was refused just after the delete, during a collection, so a write now waits up to two seconds for room |

On a starved machine a voter's collection can still fall far enough behind for it to sit out. So pings carry the floor too.

Looking at the disk ten times a second was not enough either. At a load of 400, a small voter took the last block in two cases of four.
Entries came between two looks: pausing the voter for 120 commits gives the same wedge on any machine. So each look now gives the core a credit
of bytes, and a leader that is short of room holds writes back until it has handed over. With the credit that case recovers, and without it not.

The price was that one full voter stopped writes when the others had under a quarter of their disks, or 1 GB, to spare. So voters now also
[compare what their disks could hold](bugs/q23-one-full-voter-stops-writes.md), which a peak does not change.

## How long to rest

A rest that doubled from 1 s still downloaded 454 MiB in 8 s onto a disk of 60 MB. Pings also give the size of each store, so a voter
can tell that a copy is hopeless. It then rests for a minute at once, and wakes early when the size falls. That left 0 to 126 MiB in those
8 s, the most just after a restart.

A voter may hold one of the two copies of a confirmed write, and a blank voter cannot vote. So it empties its own directory to make room
only [as a last resort, and on the word of all others](bugs/q22-no-room-for-snapshot.md).

## Ready without the log

A wiped voter was called ready as soon as it had a snapshot, while it still copied the log. Wiping each in turn lost all of `min_history`.
Its state is now `copying` until it has the log above the floor. `voter replace` had the same fault, since the old member left as soon as the
new one had a snapshot. Waiting only for voters that are in touch is what lets a dead one be replaced.

## "Cannot replay the Raft log yet: chunk is missing"

This was seen after a plain kill. An entry that a majority has committed enters a voter's Raft log before its chunks, so that a slow voter
can catch up, and the chunks are fetched when it is applied. A start replays the log with no network, and stops at such an entry. Nothing
was lost or promised: the voter had not acknowledged the entry before it was committed, and it fetches the chunks once it runs. The warning
is now only for other errors. `TestAVoterThatWasKilledBeforeItHadAnEntrysChunksStartsQuietly` kills a voter in that state.

## Corner cases

### Margins, backlogs and snapshots

A voter must store whatever the group commits, and only a delete gives space back. So it keeps a margin above
[the store's reserve](../docs/internals/storage.md#a-full-disk): an eighth of the disk, up to 256 MB. Its status says `disk` as it comes
near that. A voter whose store cannot write for another reason, such as a quota, counts as being at its margin.

A voter **outlasts** another if it has ample room (a quarter of its disk, or 1 GB), or if its store could grow larger
than the other's by more than a margin, whatever passing files either has. Disks that differ by less are full together, and only collected out of step.

| Voters that are at their margin | What happens |
|---|---|
| Any that no majority outlasts | Writes fail with error 1297, which names the voters. Reads go on, and so do deletes, and resets of refs to commits that are already there. Their space comes back after `min_history` |
| A minority that a majority with room outlasts | Writes go on. The full voter soon takes no more changes, and then answers no reads. It takes a snapshot once the others' data would fit, and so skips what was deleted |

A few kB of Raft log can make megabytes of chunks, so a voter counts those as it applies a backlog, also at its start. It stops at half
its margin, or near the end of that if the group needs it, and takes a snapshot once another voter's data would fit. It goes on
regardless only if no other voter could give it one.

A leader that is short of room hands over to another voter. A voter that has filled its disk with a download waits
before it tries again, longer each time and up to five minutes. A snapshot needs room for what is new beside what is
old. If three in a row find none, though the others' data would fit in place of its own, the voter empties its data
directory and copies afresh. It does so only while all voters are in touch, and a majority is ready and says that it has
saved all that this one's Raft log has.
