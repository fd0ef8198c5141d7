# Pages ahead of the heap

**Problem.** The p99 of [real edits](../docs/performance.md#real-edits) was 86 to 94 ms, against a target of 65. [Earlier pages](foregone-rows.md#the-distance-left) had found
that helpers take 6 ms for work whose roofline is 1, and blamed cold caches.

**Method.** Three voters, a relay, two replicas and the generator shared six cores of a busy virtual machine (Intel Xeon). Stamps that are not in the code timed each stage on every node.
The load is that of the main benchmark, with `--relays 1 --replicas 2 --queries 200 --data 1MB --warmup 4s`. **Nothing here was run on 32 cores.**

## Who makes the tail

The p99 is the seventh slowest of 643. Six edits have 2,372 to 10,000 rows, and are nearly always slower. The seventh is whichever is unluckiest of
eight edits of 1,000 to 2,000 rows, the biggest merges, the small changes just behind a big one, and those that meet a slow sync.

Cells are means in ms over the twelve edits of 1,000 to 5,000 rows, which have 2,069 rows and 49 kB. The runs alternated.

| | Before | With pages ahead |
|---|---|---|
| The generator is late, and moves to the branch | 1.5, 1.5, 1.5 | 1.7, 1.4, 1.6 |
| **Statements** | 19.0, 13.6, 14.5 | 14.3, 12.9, 13.8 |
| Of those: scanning; planning shapes that are new to the session; sketching | 1.0; 0.9; 7.4 | 1.0; 1.0; 6.5 |
| **`COMMIT`** | 13.9, 10.2, 11.1 | 11.0, 10.2, 9.1 |
| Of that: trees; the walk; scripts; compressing; Raft | 2.0; 1.6; 3.6; 1.3; 1.9 | 1.2; 1.5; 3.1; 1.0; 2.2 |
| The link, with its 40 ms | 44.7, 44.5, 44.8 | 44.9, 44.3, 44.3 |
| From the relay until both replicas have answered | 5.1, 6.3, 7.1 | 6.2, 5.3, 4.9 |
| Steps of the voters that took 4 to 8 ms, of 6,300 | 95, 40, 89 | **38, 27, 23** |
| p99 of all changes | 84, 79, 88 | 89, 72, 81 |
| The largest voter, MB | 851, 734, 865 | 885, 921, 895 |

**The link has nothing to give but bytes.** Of 3,175 records, half came within 0.4 ms of what the delay, their bytes and 11% for headers and repair allow, and 99% within 3.6.
The worst was 18 ms late, so no loss cost a round trip. Neither pacing nor the window held back a burst on the idle link.

## The cause

Single steps of any kind took 4 to 5 ms longer than usual, while the cores were idle. I first took that for the kernel's tick. But it happened mostly on voters, which alone have
[huge pages](the-origins-cpu.md#the-changes). A probe then showed that the first write to a huge page takes 4.3 ms here: the guest reports free memory to its host, which must supply it again.
As many small pages took 0.8 ms, probably as the guest had kept those. A big edit grows the heap by several huge pages, and its stage waits for whichever helper meets one.

## The options

| Option | Judgement |
|---|---|
| No huge pages | Not tried. They save a seventh of the origin's CPU at high rates |
| Touch the whole heap at the start | Not built. A quiet voter would take gigabytes |
| **A goroutine keeps the next pages resident** | Chosen: 32 MiB, once the heap nears 256 |
| The same on followers, with small pages | Not taken, and a switch that was not committed. Their stage took 4.7 and 4.7 ms against 5.7 and 6.0. Once [the first reader made less](the-first-reader-makes-less.md) it was 3.1 and 3.0 against 3.0 and 3.8, for 40 to 90 MB more on each |

The runtime never returns a page that it has not used, so a heap that shrinks leaves its runway behind. The process's resident size therefore bounds all such pages, at 64 MiB.
The table above is of a runway of an eighth of the heap, up to 64 MiB, which could leave twice as much.

A first version without that bound gained more, in two other pairs of runs: statements 12.9 and 13.0 ms against 19.1 and 16.6, `COMMIT` 8.3 and 8.2 against 12.1 and 12.9, and a p99 of 81 and 83 against 94 and 99.
**So in those five pairs a big edit was confirmed 1 to 10 ms sooner, and the p99 varies by more than that.** The gain lasts only while the heap grows, which is all of a benchmark's run, and on a real voter until its cache is full.
It should be small where the host has already supplied the memory.

## As built, with the first reader's change

Three more alternating pairs, on a busier machine. Cells are ms.

| | Before | After |
|---|---|---|
| **An edit of 2,069 rows, until both replicas have answered** | 84, 93, 87 | **75, 77, 72** |
| Its statements | 17.8, 23.9, 21.2 | 14.6, 16.2, 13.6 |
| Its `COMMIT` | 12.2, 16.4, 13.3 | 9.9, 10.3, 8.7 |
| From the relay on | 7.6, 5.7, 6.5 | 4.3, 4.6, 3.5 |
| Steps of the voters that took 4 to 8 ms | 53, 82, 83 | 28, 28, 19 |
| p99 of all changes | 83, 100, 91 | 82, **105**, 83 |
| Their median | 50.0, 50.6, 49.9 | 50.3, 50.1, 49.7 |
| p99 until all rows are read back | 94, 104, 110 | 90, **123**, 99 |

In the worst run the shared disk took 77 ms for one sync of the voters, and four small changes waited for that and the next. **The target is still missed.**

## What is left

| Lead | Its bound, for such an edit |
|---|---|
| The store's deltas are made after the entry has been sent | With no deltas at all, scripts took 1.9 and 2.4 ms against 2.2 to 3.3 |
| The bundle leaves while Raft confirms it | 1.4 ms, by the stages above |
| Sessions share the plans of writes | 1 ms, while the sessions are new |
| A replica decompresses a patch's frames side by side | 0.3 ms, by its profile |
| A collection at the origin, which big edits are the likeliest to set off | Statements took twice as long during one |

The first four come to about 3 ms, and the best p99 of any run was 71. So the target also needs [sending ahead](trees-built-ahead.md#sending-ahead), or quicker statements.

## Removed

The mapping ahead [killed a primary](bugs/mapped-heap-meets-data-limit.md) whose data segment was limited after its start. It went, and with it the huge pages and the runway, which need it. 790b9cba has the code.

One program was built with and without them, and the runs alternated. A primary, a relay, a replica and the generator shared four cores of a busy virtual machine, whose kernel gives huge pages on advice.
The load was `--scenario changesets --branches 10 --features 300000 --data 1MB --commits 60/s --duration 20s --warmup 3s --queries 200`, without slow links.

| | With | Without |
|---|---|---|
| The primary's CPU for a changeset, ms | 11.5, 11.5, 11.5 | 10.3, 11.3, 10.7 |
| Median lag, ms | 9.1, 12.0, 9.1 | 8.7, 10.1, 9.5 |
| p99, ms | 53, 50, 50 | 48, 50, 46 |
| The primary's memory, MB | 1,477, 1,281, 1,241 | 1,313, 1,369, 1,157 |

No cost shows at this size. [On 32 cores at 350 a second](the-origins-cpu.md#the-changes) huge pages had saved a sixth of the primary's CPU while its heap grew. That was not run again, and may be lost.
A kernel that is set to give huge pages always still does.
