# The targets that are missed

This is the state at `5677a85`, and [here](figures-of-the-second-release.md) are its figures. It is what is known of each miss, and what is only a guess.

| Target | What stands in the way |
|---|---|
| Half of `1252a5d`'s p99 for one row, and half of PostgreSQL's | [Bursts queue for cores](the-tail-is-a-crowd.md), and five trials changed nothing. Half of PostgreSQL's p99 is about the time of a confirmation. The median rose by 1.5 to 2 ms. About 0.5 ms of that is the removal of the direct `UPDATE`, and the rest was not traced. |
| 520 MB to 240 replicas within twice the link's time | [The machines](real-machines.md) allow 10 to 16 s, as six replicas share each. The rest is partly the bulk window, which takes a busy machine's delay for a queue: without it the commit took 27 s, and small edits over a second. |
| 301 MB in half of PostgreSQL's time | PostgreSQL sends while the statements run. [Doing the same](streaming-before-commit.md) was built and removed. Each node also [writes a commit twice](shipments-and-reading-through.md#what-it-gave). |
| 40 capped replicas on one machine within twice one copy's time | About 3 s is added whatever the size: 100 MB took 1.2 to 1.3 times one copy. A commit of under 32 MiB shows at once, so a guess is that 40 replicas reading it through compete with the chain. Not traced. |
| Small edits within 50 ms of quiet: 92 ms in one run of three | The third worst of 275 samples. Not traced. |
| Catching up within 1.5 times the link's time | 0.9 s is added to the link's 1.1 s. The process takes 0.5 s to start, join and prove over 80 ms, and the window needs four round trips to open. A longer backlog was not run. |
| 300 scattered rows as quick as one, plus sending | Making the commit takes about 25 ms more than for one row, and the rest is sending and applying it. |
| 99.9% of queries from a disk a twentieth of the data | At skew 1.01 with keys all over the table, [no policy comes near it](what-the-disk-cache-keeps.md). The p99 is then that of a miss. |
| A cold scan at 80% of 1 Gbit/s | [About a second passes](reading-ahead.md) before the link is full. |
| 6,000 commits a second on one branch | See [the queue](one-queue-for-a-branch.md). |
| Twice the better peer's reads for each core | See [the operators](operators.md). |

## In the first release

[Its figures](figures-of-the-first-release.md) name the machines.

| Target | Profile, and what was tried | What stands in the way |
|---|---|---|
| p99 lag of 25 ms at 240 replicas: 26.3 in one run of three | [Stamps on each hop](where-the-lag-goes.md) show 0.1 to 0.2 ms of applying; the rest is the commit and waiting for a core. A [shorter lookup](short-path-for-lookups.md), [deltas in packs](deltas-in-packs.md) and [flushing apart](flushing-together.md) helped. Priorities, pinning and spacing a relay's writes did not. Giving the generator fewer processors helped too, but that is the measurement's gain. | Each change wakes 240 processes twice on 32 cores, and a burst of ten queues. The p99 is the third worst of 250. Of it, 8 to 9 ms can be the commit's own tail. |
| 100 ms at 200 changes a second: 113 in one of three on A | The same profile. Pinning each replica to a core gave 48 to 83 ms, but hurt the main figure. | The replicas take 14 of A's cores on average, and bursts need more than there are. On B they take 9, and the p99 is about 20 ms. |
| 1.2x at ten times the data and history: 1.3x in two of three | See below. | Searching the chunk index costs more, and so does the commit's tail. |
| An import within 3x of quiet: 6.0x and 3.7x on A | [Traces](giving-way.md) showed three peaks: a copy that could not be preempted, admission, and the copy ahead. Each is now paced. | Both misses are runs in which the host took 48 and 148 s of CPU; with none taken, four runs gave 1.4x to 2.2x. Fifteen nodes also write the import to one disk. |
| Query p99 within 1.5x during a collection: 2.2x once on A | [Traces](giving-way.md) showed marking and syncs holding a processor. Both now let go. | In that run the host took 154 s of CPU, and the quiet p99 was itself twelve times the usual. But on four busy cores four runs of six missed too, so the target needs a core to spare. |
| 100 MB a replica, with the default settings | Private memory is about (cache + 8 MB) x 3 + 10 MB, so the default cache [went from 32 to 16 MiB](memory-and-history.md). That gives 91 MB when saturated with reads. | It is 106 MB at the median, and up to 130, after a first copy and load on separate machines, and up to 125 during an import. **Not profiled there.** A guess: the buffers of bulk copies, tripled by the collector's headroom. `heap_growth_percent = 100` or `memory_limit` would cut it, for more CPU. |
| The lag targets on separate machines | Medians are 16 and 93 ms, and one replica's p99 is steady at 22 and 97. [Probes](real-machines.md#the-stalls-of-04-to-09-s) found two causes of stalls: the host, and serial faults in the index, which is mended. | The p99 to the last of 240 is decided by the few that stall. No probe was on in the last series, so its stalls are not shown to be the host's. |
| Twice Dolt's speed for planned statements: nine of sixteen fall short | [Profiles of each](table-speed-beside-dolt.md). | The same planner as Dolt's, and a cache a sixteenth the size of its own. |

## Ten times the data

At 1 GB the p99 was 9.8, 7.5 and 8.3 ms, and at 10 GB 11.2, 9.7 and 10.9. The medians differ by only 5 to 6%. The p99 of the commit alone
rose by 0.7 to 1.2 ms, which is about half of the gap, and was not profiled. Two shorter pairs of runs gave 1.15x and 1.17x.

In `perf`, 60 replicas took 25,145 samples in 12 s at 1 GB, and 27,415 at 10 GB. These grew most:

| Samples | 1 GB | 10 GB |
|---|--:|--:|
| Searching a run of the chunk index | 1,044 | 1,591 |
| Finding a page in the kernel's cache | 166 | 280 |
| Finding a chunk's pack | 60 | 209 |
| Snappy | 415 | 519 |

The largest part is the search of the index. Whether that is more runs or more cache misses was not told apart, and nothing was tried for it.
A filter for each run might spare some, at the price of memory in each replica.

I had meant to compare 20 GB with 2 GB. That data [could not be built](edits-before-the-tree.md#how-big-a-batch).

The same comparisons ran first on machine A with 24 replicas, where its host's other tenants decided them. The p99 at 200 MB was 36.2, 9.6 and 10.5 ms;
at 1,000,000 branches 13.5, 11.1 and 15.6; and at ten times the data and history 8.0, 8.4 and 20.6. That is anything from 0.2x to 2x.
