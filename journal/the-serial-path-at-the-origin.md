# The serial path at the origin

Once [a crew](a-crew-for-bursts.md) gave a burst its cores, what counted was the time between the bursts, and the locks in them. Stages were timed by stamps that are not in
the code, on an idle machine with 32 cores, with three voters, a relay and a replica. Figures are medians of single runs, in ms. Such runs differ by a tenth, and in those
marked † the host kept the cores waiting for 40 s or more.

## What each change gained

They were measured in two batches, so a gain is that of the stage at which the change aimed.

| Change | Its stage |
|---|---|
| Twenty cores in place of twelve (5b19a20f; measured with 24) | packing 1,000 scattered rows, from 10.0 to 8.1 |
| Finer shares; a script is drafted in reused memory, and run only once its unused sources are dropped (741b7108) | the scripts of a real edit of 560 chunks, from 2.4 to 1.6 |
| A patch is read back while it is compressed, and each frame is checked where it is made | for 1,000 rows, from 1.8 to 1.1 |
| The stage is a trie, and a miss takes no lock (9c023a84) | the trees of 1,000 rows, from 8.6 to 6.9. Marking, at which it aimed, only from 1.6 to 1.4 |
| A merge joins its tables side by side (734d377d) | none that shows: its tables took 9.0, and then 9.1 and 7.7 |
| An opening finds its chunks without a lock, and has twelve cores | reading 1,000 rows back, from 27 to 18 † |

With the lock, 16 cores made that read slower, at 38: they spent 460 ms on about 70 of work. A thread of the crew was then locked to its goroutine, so each wait for a lock cost it two wakes.
**Work that the crew runs should share no lock.** Asking the runtime for idle processors was another: five helpers queued for 0.6 ms each.

My own fault was in recruiting. It stopped when the helpers were as many as the calls that were left, and counted those too that had taken one. That held while helpers began late. Once they
began at once, it stopped at half.

## What did not pay

| Trial | Result |
|---|---|
| A statement fetches the lines of 16 sketches together (e613fd38, taken back) | its rows took 6.3 against 6.9, but all its statements 11.6 against 10.4 |
| More seams in a merge, past the last key of its base (not committed) | the longest part stayed at about a twelfth of all. I had taken it for the appended rows |
| Freed pages stay mapped (`madvdontneed=0`) | 29.1 for 1,000 rows, against 29.9 and 30.8 |

**The editor still emits no scripts.** Comparing entries is 27% of the packer's shared stage by the profile, and that stage now takes 3 ms for 1,000 rows. So it would gain 0.8 ms of 26.
**Trees are not built before `COMMIT`** either. They take 3 ms of a big real edit, and a client sends `COMMIT` within a fraction of that. Neither was built then; [both](the-editor-keeps-its-edits.md) [were](trees-built-ahead.md) later.

## The distance left

| Stage, at 734d377d | 1,000 scattered rows | Of that on one core | A real edit of 560 chunks | A merge of 630 |
|---|--:|--:|--:|--:|
| Parsing, planning, sorting; a merge's history | 2.7 | 2.7 | 4.1 | 2.5 |
| Taking the rows | 4.8 | most | 6.9 | |
| The trees | 7.3 | 1.5 | 3.5 | 6.5 |
| The packer's walk | 2.8 | 1.6 | 1.3 | 3.0 |
| The scripts | 3.0 | | 1.5 | 1.7 |
| Listing, compressing and checking | 2.0 | 2.0 | 2.8 | 1.3 |
| Raft | 2.3 | | 1.7 | 2.6 |
| Until confirmed | 24.9 | | 21.8 | 17.6 |
| From then until a replica shows it | 3.6 | | | |
| PostgreSQL 18, in an earlier run | 26 | | | |

**The target for 1,000 rows is half of PostgreSQL's time, and is missed.** On twenty cores the [roofline](trees-and-patches-at-the-origin.md#the-roofline) of the trees and the packing is 1 ms,
and with a statement of 2, Raft and the hops about 6. About 12 ms run on one core, in ten pieces of which only the rows are over 2. The designs that were built are [deltas](scattered-rows.md),
[the patch](a-patch-of-the-tree.md), [showing first](show-first.md), [sketches](sketches-on-idle-cores.md) and the crew. Only [edits first](edits-first.md) would remove the four middle stages.

200 rows take 14.0 † where 5.5 are wanted: 2.7 for the statement, 3.5 for the trees, 3.1 for packing, 2.0 for Raft and the answer, and 2.7 until shown. Reading 1,000 back takes 18 †, of which
10 go to making their chunks and 4 to planning.

A merge still costs about one and a half times the commit of an edit with as many chunks. It reads three trees, and the packer pairs each node with two.

## Imports

| 300 MB, in s | Before | Now | Target | Where it goes |
|---|--:|--:|--:|---|
| `INSERT`s of 1 MB that each commit | 15 | 10.7 | 9.4 | statements 1.3, trees 0.5, giving up the record 0.4, packing the shipment 5.1, its last part and the disks 1.9, Raft 0.4, the client and slow ones 1.1 |
| `LOAD DATA` | 2.7 | 2.6 | 2.05 | the statement 1.05, and then the shipment 1.55 |

Part of the first gain is that a hopeless record is now given up early (519fbf8b). A load would meet its target only by shipping while it reads, which was not built.
