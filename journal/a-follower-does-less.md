# A follower does less

**Problem.** Once merges no longer held the origin back, the next limit was a follower's flush. Its one goroutine was over 90% busy at 670 to 910 changesets a second, and behind it stood the one opener.
The targets were 1,000 to 1,300 a second, and 2 ms of CPU for each at a relay. **A store by itself just reaches the lower rate, and its CPU is twice its target.**

**Method.** A program replayed a real log into a copy of the store as it was before, in the way that a relay does and as fast as it could. The log had 1,800 changesets of the `changesets` scenario with their merges,
on 600,000 points. A changeset made 109 chunks. The commit "Replay a real log into a store, with switches for the trials" has the program. A run lasts 2 s, so its CPU includes the growth of the heap.

These are the median and range of six runs that alternated, on a quiet machine. Each row adds to the one before, but the last two each add to the bold one.

| Change | Changesets a second, 8 cores | 32 cores | CPU for one on 8 cores, ms |
|---|---|---|---|
| The flush has one lane | 753 (630 to 786) | 693 (647 to 756) | 3.9 (3.8 to 4.6) |
| It has 16, on up to four cores | 942 (882 to 1,051) | 907 (838 to 994) | 4.2 (3.9 to 4.4) |
| The longest chunks are hashed first | 956 (898 to 1,030) | 898 (858 to 976) | 4.1 (3.7 to 4.4) |
| **The small openings of a backlog are made side by side** | 1,081 (982 to 1,145) | 981 (930 to 1,044) | 3.9 (3.8 to 4.4) |
| Not taken: the lanes get up to 20 cores | 1,062 (1,010 to 1,110) | 1,024 (1,008 to 1,048) | 4.0 (3.8 to 4.2) |
| Not taken: 64 MB may wait for the disk, not 32 | 1,157 (1,076 to 1,277) | 1,052 (1,006 to 1,174) | 4.1 (3.7 to 4.3) |

The last would gain 7% for up to 64 MB more on each busy node. Two changes are too small for that table:

- Deltas were written in a buffer that was meant for the stack, and escaped. Reusing it cut what a changeset allocates from 1,210 to 990 kB, and in one pair of runs on a busy machine its CPU from 5.3 to 5.1 ms. All rows above have that.
- Hashing two dozen chunks of 1 to 7 kB takes 56, 53 and 46 µs with the longest first, against 65, 69 and 71. Most lanes used to stand idle while the last long one ended.

## Lanes

The form of a record depends only on that of the chunk which it edits. So a flush deals chains of edits into lanes, idle cores encode those, and one appends the records in their old order.
The packs are the same whatever the lanes, which a test checks. The tests of power loss and of wrong bits run with lanes of one chunk. A flush of up to 64 chunks has one lane, and wakes nobody.

## Where the CPU goes

I had expected the flush to compute again a delta that the script states. It does not: the delta [follows the script's runs](show-first.md), and the flush composes it with the one before. Only one chunk in a hundred is compared afresh there.
Before these changes, the profile was flat:

| Stage | Share | |
|---|--:|---|
| The flush | 23% | Composing 5, look-ups 5, writing 3, compressing 3 |
| Reading bases | 17% | Of 138 for a changeset, 40 are not yet flushed, 17 are kept after their flush, and 82 are read from packs |
| Building nodes | 15% | |
| Deltas, and the children that are new | 13% | |
| Hashing | 12% | |
| Checking children; merging the index | 4%; 4% | |

So no local change halves it. That takes storing the script as the record, and making leaves only when they are read: a trial of that took 1.3 ms. It [was built later](leaves-when-they-are-read.md).

## What failed

| Trial, on five cores of a busy machine | Result |
|---|---|
| 256 MB for the latest versions, not 48 | 51 bases are read from packs, not 82. The CPU was 5.1 ms against 5.2, and the process twice the size |
| Keeping a version there after it has been edited, since other branches may still have it | Fewer hits: 12, not 17 |
| Showing short patches first while others are opening. The goroutine that applies spends most of a backlog in unpacking them, since it must make or await their bases | 726, 727 and 489 a second against 665, 757 and 621: undecided. It would also queue commits of one row behind a big one. It is the next thing to try on a quiet machine |

## Reading a big edit back

That took 25 to 60 ms at a replica, and I had blamed the chunks that were still to be made. But the same query took almost as long when it was asked again at once. These are single queries by a list of keys, at 20 changesets a second.

| Rows in the edit | 830 | 1,531 | 2,573 | 3,923 | 9,026 |
|---|--:|--:|--:|--:|--:|
| Through the planner: first; again, ms | 11; 9 | 16; 18 | 31; 24 | 40; 36 | 96; 84 |
| With long lists on the fast path | 8; 4 | 8; 8 | 14; 13 | 50; 19 | 103; 87 |

A text of over 2,048 bytes went to the planner, which spent half of its time on parsing and planning the list. A shorter list was planned anew for each length. So the cure belongs to the fast path.
The second row is of a build whose fast path takes lists of up to 4,096 values as one shape. Longer ones still go to the planner.
