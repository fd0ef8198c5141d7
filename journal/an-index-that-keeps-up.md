# An index that keeps up

All figures are rough: single runs on three cores of a busy machine, with a shared virtual disk.

## The problem

One paced merger served the whole index, so new runs piled up behind each big merge, and a look-up read a bucket of every run. At
60,000 chunks a second, which is 1 Gbit/s of 2 kB chunks, db34dfc had 129 runs at 36 million chunks. Just before this work the same
load gave at most 13 runs by 3.6 million and 72 by 36 million, and a warm read went from 5 to 22 µs.

## The roofline

- **Merging.** An entry takes 43 bytes, and is rewritten about log4(chunks / 32,768) times: 5 times at 36 million, 7.5 at a billion.
  At 60,000 a second that is 13 to 20 MB/s, and at 250 ns an entry about a tenth of a core. So throughput was not the limit.
  The queue was: 36 million entries at a fifth of the time take 45 s or more, in which 80 checkpoints come.
- **A warm read** needs one miss in the index, one system call for the record, and a miss for each run that it passes over.
- **A cold read** needs one page of the index, and 1.8 pages for a record of 3.2 kB that lies anywhere: 2.8.

## Merges side by side

| Option | Verdict |
|---|---|
| Never pace | Not built. The pile is a fifth as high, but still linear, and a node with one core loses its p99: see [giving way](giving-way.md) |
| Fixed levels, with a goroutine each | Not built. Admitted stages and swept runs have any size, and runs must stay in order of age |
| **A merge may begin if it is at most a quarter of each one under way** | Chosen. The tiers follow from the sizes, and nothing new is stored |

A merge stops pausing while there are eight more runs than when it began. That was not measured by itself.

A pass must choose its runs while no merge is under way. A plain lock would bring the pile back whenever a pass waits for a big merge.
So smaller merges still begin during the wait, and the rule of a quarter makes the wait end. Each merge used to count three quarters
of the free disk as its own for joining packs; now they share one account.

## Filters

| Option | Verdict |
|---|---|
| In the heap, built at a start | Not built. 1.6 GB for a billion chunks, in each of 240 replicas, and a start would read the index |
| Between the groups of buckets | Not built. Written in one pass, but buckets move, so there would be two layouts to read |
| **At the end of the file, mapped** | Chosen. Seeds share the pages, and an old run is simply one with no blocks |

The writer reads its buckets back to make the filter, so it needs no memory for it. Each block of 64 bytes has a checksum, since a
wrong "absent" would let a pass remove a live chunk. The cost is 1.6 bytes a chunk.

## What each change gains

`go test ./internal/store -run ScaleIntake -scale -v -intake 150000 -chunks 12000000`. Each cell has the most runs at a time, and the
median warm read in µs, on the way to that size.

| 150,000 chunks a second | 120,000 | 1.2 million | 12 million | CPU a chunk, at last | Private memory, at last |
|---|---|---|---|---|---|
| Before | 4; 2.2 | 12; 3.7 | 74; 12.1 | 6.7 µs | 25 MB |
| Side by side, and hurrying | 3; 2.0 | 9; 3.7 | 15; 7.8 | 5.2 µs | 20 MB |
| With the heap and filters too | 3; 2.2 | 8; 3.7 | 18; 6.0 | 4.7 µs | 26 MB |

At 60,000 a second, with all three: 5 runs and 3.4 µs up to 360,000 chunks, 12 and 4.8 up to 3.6 million, 16 and 7.8 up to 36 million,
with 7, 10 and 14 MB. So runs are logarithmic, but a read still takes 1.6 times as long for ten times the data, and its p90 at the
largest size is 20 µs. The likely causes are cache misses and the first touch of each page of a freshly merged run. That was not
profiled.

A later run went to 200 million at 180,000 a second, on a tmpfs, beside compilers and tests on the same three cores. At 2, 20 and 200 million it had at most
18, 25 and 35 runs, reads of 8.2, 17.0 and 11.6 µs, and 17, 20 and 24 MB. Two more runs to 20 million gave 4.5 and 5.9 µs, and 10.2 and 19.1. So the noise is as large as the
growth: a hundred times the data cost 1.4 times as much, but one step of ten cost 2.1.

| Benchmarks of `store/index` | Before | Heap | Heap and filters |
|---|---|---|---|
| Merging 4, 16 and 64 runs, ns an entry | 202, 372, 612 | 225, 306, 338 | 264, 243, 308 |
| A present chunk, 8 runs, 6 million chunks, ns | 2,950 | 2,040 | 1,280 |
| An absent one, checked, ns | 2,250 | 2,290 | 670 |
| 128 present chunks in one run, warm, µs | 27 | 26 | 29 |
| The same with nothing in memory, ms | 2.5 | 2.6 | 4.7 |

The heap does not touch look-ups, so the second row shows the noise. It gains nothing for the usual merge of four. A filter that is
itself cold doubles a batch, since that then waits for the disk twice.

## Reads that wait for the disk

A page fault keeps its processor, so a node with `cpus = 2` had two reads of the index in flight. The test reads random rows of a
million, with `cpus = 2`, while all files, filters too, are dropped from the page cache 20 times a second.

| | 1 client, reads a second | 64 clients | Pages and faults a read, at 64 | A hot row's p99 beside them |
|---|---|---|---|---|
| Through the mapping | 1,450 | 3,250 | 3.1, 1.2 | 83 ms |
| A run that has lately waited for the disk fetches its pages by system calls | 1,310 | 4,780 | 3.1, 0 | 31 ms |
| And a miss yields once before it blocks | 1,490 | 13,330 | 3.0, 0 | 15 ms |
| All in memory | 6,000 to 9,000 | 28,000 to 37,000 | 0 | 11 to 14 ms |

The guess was that faults were the whole cause. They were the smaller part: a blocking `pread` also keeps its processor until the
runtime's monitor notices. But a read with `RWF_NOWAIT` that misses has already set the disk to work, so yielding lets the others
start theirs, with no thread handed over. A yield may happen under the store's lock; its effect on the lag of a saturated node was
not measured. The aim of 5 ms is not met, and 64 clients without pauses miss it in memory too. The disk's own limit was not measured.

### The hot row, again

Single runs on a machine with 32 cores, four side by side, with 64 clients.

| | Cold reads a second | Pages each | The hot row's p50 and p99, ms |
|---|--:|--:|--:|
| As it is, `cpus = 2` | 12,100 | 3.0 | 4.4; 12.3 |
| A miss waits in the queue of [turns](taking-turns.md), so the network is polled first | 11,500 | 3.1 | 0.8; 8.6 |
| A lookup that took over 150 µs waits there before it answers | 7,800 | 3.0 | 1.5; 11.2 |
| As it is, `cpus = 8` | 27,400 | 2.8 | 1.9; 8.2 |
| As it is, `cpus = 2`, with all data in memory | 28,300 | 0 | 2.4; 13.5 |

**The aim of 5 ms is missed, and the disk is not the cause.** Two processors at 12,100 reads a second spend 165 µs on each, so one round of 64 clients takes 5.3 ms. The hot row's own 0.5 ms
and most of a round make its median, and 0.5 and 2.2 rounds its p99. Only an order among fast lookups would end that. The second row shows what one could give. It was not kept, since it
misses the aim too, and a miss under the store's lock would wait behind the turns of scans.

## Tests

`TestFaultsDuringSeveralMerges` stalls three merges, and lets them end beside a writer, a seed and a pass, while the disk fills or
loses power. It fails if a merge installs the list of packs that it began with, or does not sync its packs. At first it hung now and
then: Pebble's filesystem in memory takes its read lock twice in `Link` and `Lock`, and a crash clone between the two deadlocks.
