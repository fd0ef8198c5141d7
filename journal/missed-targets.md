# The targets that are missed

[docs/performance.md](../docs/performance.md) has the figures. This is what is known of each miss, and what is only a guess.

| Target | What was measured and tried | What stands in the way |
|---|---|---|
| p99 lag of 25 ms at 240 replicas | The median is 14 ms, and 24 replicas have a p99 of 9 ms. One processor for each replica, flushing at different times and a flat cache each helped; profile-guided optimisation and huge pages did not. See [flushing-together](flushing-together.md) and [cold-caches](cold-caches.md). | 240 cold processes and the generator share 32 cores, and a burst of changes queues. With 80 samples the p99 is one stall. |
| 105 ms with 80 ms between regions | The median is 93 to 106 ms. TCP's settings moved nothing; a fault in the benchmark did ([real-machines](real-machines.md)). | The same tail on top of 80 ms. On separate machines a few replicas also stalled for 0.4 to 0.9 s, **cause unknown**. |
| 100 ms at 200 changes a second | Met on separate machines (67 ms), and in one run of three on one. Deltas did not help on loopback ([deltas](deltas.md)). | 240 copies of each change go to the disk that the Raft log syncs to. Keeping deltas in packs would cut that; it was not built. |
| 15,000 point queries a core | Met at 200 MB and 4,000 branches, and in one run of three at full size. See [direct-lookups](direct-lookups.md). | A flat profile of cache misses: branch, commit, root, table and leaf are each a first touch. |
| An import within 3x of quiet | Staging ([big-commits](big-commits.md)), fewer connections between voters and smaller write-backs ([first-copy](first-copy.md)) took it from over 150x to between 3x and 9x. | Fifteen nodes write the import to one disk. It was not tried with a disk for each. |
| A routine collection as quick at 10x the data | 50 to 70 ms against 70 to 90. The store alone shows next to no difference ([generational-collection](generational-collection.md)). | **Not profiled.** A guess: deeper trees make more young chunks for each change. |
| Query p99 within 1.5x during a collection | 1.8x to 13x, which is 3 to 23 ms, over a few hundred queries. Nothing was tried. | **Not profiled.** The benchmark makes all 15 nodes collect at once, on one disk. |

Not measured at all: ten times the history; more than 2 GB of rows; a replica under a hard memory cap. Under the soft `memory_limit` of 80 MB,
one served 1.1 GB and peaked at 74 MB ([first-copy](first-copy.md)).
