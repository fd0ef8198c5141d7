# Trees and patches at the origin

**Problem.** Between `COMMIT` and the first byte of its bundle, a voter edits the trees and packs the patch. For 1,000 scattered rows
that took 79 ms on an idle machine with 32 cores, and for a real edit of 2,000 rows 26. The budgets were 6 and 5. **They are missed:**
it now takes 36 and 14. [Merges](merging-by-trees.md) have their own entry.

Stages were timed by stamps around their functions, which are not in the code. The loads are upserts of random rows among a million
with an index, and the 600 changesets of [the benchmark of real edits](a-benchmark-of-real-edits.md), one after another. Their voters
had the caches that those benchmarks give them, 204 and 16 MiB. Figures for five cores are from a busy machine, and rough.

## The roofline

A thousand rows change 2,920 nodes, or about 13 MB. In ms of CPU, from single profiles:

| Stage | Least, estimated | fb5be24a | 10284337 |
|---|--:|--:|--:|
| Read the old leaves, edit, hash and stage | 12, if all are in memory | 73 | 45 |
| Walk, and pair nodes with their sources | 1 | 12, on one core | 10, of which 2 on one core |
| Read the sources again | 0 | 30 | 3 |
| Write and run the scripts, and make the stored deltas | 6 | 45 | 30 |
| Compress and check | 1 | 3, on one core | 3 |

The least is hashing at 0.35 ns a byte, and moving each byte through memory three times. So 6 ms needs four cores at the roofline,
and fifteen today.

**The machine with 32 cores gives a burst about three.** Its kernel puts woken threads on cores that are busy, and moves them at its
ticks of 4 ms. Twelve goroutines that only multiply took 1.9 ms for 2 ms of work, 6.4 for 10 and 17 for 50, as medians of 30. On the five cores
the same took 0.7, 2.6 and 12. So there the sum of CPU counts, and not only the serial path. How this code scales under a kernel that
spreads threads at once was not measured beyond five cores.

## What each change gained

| Change | Its own gain, for 1,000 scattered rows on five cores |
|---|---|
| The packer walks a level at a time on idle cores, compresses frames side by side, and finds its sources in the cache of nodes (270b15b7, 523ccca3) | packing, from 31 ms to 18 |
| All trees of all tables are edited at once, in parts by the root of their edits (270b15b7) | none, while the lock below stood |
| **No common lock** in the stage or the cache (d1ad59ab) | the trees, from 37 ms to 18 |
| Offsets are shifted and checked four at a time, and entries are copied in runs also after an insert (2deee7b8) | about 5 ms of CPU, by the profile |
| A node's lines are fetched together, and keys and children are sought nearby first (10284337) | up to a tenth of the packer's CPU, which is within the noise |
| A record is packed at most twice (3a98bec4) | 1,400 rows, from 198 ms to 85 |

The lock did not show in a profile of CPU. A timeline of the samples had every core asleep for half of the edit: each put took the stage's
`RWMutex` alone, and so parked the readers too. I first blamed [taking turns](taking-turns.md), which costs 3 ms.

The last row was a cliff. A commit that was too big for the queue, but fitted in a record, was packed in each of eight rounds of catching up,
because packing made every round look slow. A transaction that had scanned its own edits took that way from 1 MiB of chunks on.
It now counts its edits, and takes the queue.

On the idle machine, with three voters, as medians in ms. The scattered rows are of single runs, the later at 3a98bec4. The real edits of now are the mean
of two at 3c55e5d9. Both include the stored deltas that are taken from the scripts (002c0bca).

| Trees + packing | fb5be24a | Now |
|---|---|---|
| 1,000 scattered rows | 46 + 33 | 17 + 19 |
| 200 scattered rows | 14 + 12 | 7 + 6 |
| Real edits of 10 to 100 rows | 1.5 + 1.9 | 1.1 + 1.2 |
| Of 100 to 1,200 | 4.5 + 4.7 | 2.7 + 3.3 |
| Of 1,200 to 3,500 | 10.5 + 15.6 | 5.8 + 8.5 |

From submitting until a replica behind a relay shows them, 1,000 scattered rows took 47 ms in one run at 3c55e5d9, against PostgreSQL's 34, and 200 rows 22 against 8.5.
They [had taken](figures-after-datagrams-and-patches.md#in-the-machines) about 170 and 67. Quicker statements and receivers have their parts in that.

## What did not pay

These were trials of a few lines each, and none was committed.

| Trial | Result |
|---|---|
| 32 goroutines in place of 12 | 38 ms against 41 for 1,000 rows on the idle machine, and slower merges |
| 4 goroutines in place of 12; a half to a quarter as many parts | for real edits there, neither differed by more than the runs did, in two each |
| Reading the leaves of indexes in the background after each statement | 0.3 ms of a real edit's 13, in three alternating runs |
| Huge pages for the heap | in one pair of runs, about a twentieth of the CPU |
| The next two levels of zstd | 1 and 3% fewer bytes, for twice and four times the time |

**The editor does not emit the scripts.** By the profile it would spare the comparing, a second fetch of both nodes from memory and a
part of the walk: 17 ms of CPU in 90. Each script must still be run, and each source be proved to lie under the old target.
That did not seem worth a second way to make patches. It was [built later](the-editor-keeps-its-edits.md), and the estimate held.

## What is left

- A patch that proves too long for a record is written twice: 15 ms of 63 for 6,700 rows, and 30 of 131 for 10,000.
- A third of the editor's CPU is reading old leaves.
- [Edits first](edits-first.md) would take both stages out of the way of a commit.
