# Nodes that flush together

**Problem.** With 240 replicas on a quiet machine the median lag was 13 ms and the p99 anywhere from 50 to 190 ms, even with no queries.
The time for the primary to confirm a commit had the same tail, and replicas have no part in that. What they share with it is the disk.

Every replica gets an entry at the same moment, and each flushed exactly one second later, or on reaching exactly 3 MB. So 240 nodes
synced at once, and a Raft commit that came just then waited behind them all. I had first suspected Go's collector, which the same
traffic would also start everywhere at once; traces showed pauses of at most 0.4 ms.

**Change.** Each store draws, when it opens, a share between 0.4 and 1 of its time and size limits. And `up` gives replicas in a large
local cluster a `sync_interval` of 5 s, which risks nothing, since an entry is safe at the primary. The two were not measured apart.

32 cores, 240 replicas, 200 MB, 10,000 branches, three alternating runs; before is 4af108b, and after is 291dd5a.

| ms | Before | After |
|---|---|---|
| p99 lag at 5 changes and 50,000 queries a second (100 samples) | 41, 102, 79 | 26, 29, 39 |
| p99 of a query in those runs | 8.7, 13.4, 61.0 | 4.3, 4.8, 4.2 |
| p99 lag at 200 changes a second, no queries (1,200 samples) | 204, 317, 306 | 161, 135, 145 |
| p99 of the commit alone in those runs | 110, 176, 151 | 51, 36, 37 |

## What stands between this and the targets

**25 ms under the query load.** The median of 14 ms is about 4 for the commit and 10 for 240 processes each to wake, apply and answer a
read on the cores that queries leave free. That work is about 90 ms of CPU for each change, over half of it the benchmark's own reads. A
fifth of the changes come in bursts 10 ms apart, which queue. [cold-caches.md](cold-caches.md) has the profile: it is flat, and made of cache misses.

**100 ms at 200 changes a second.** The replicas then write some hundreds of MB a second to the disk that the Raft log syncs to,
since each stores the new chunks whole ([deltas.md](deltas.md)), and take 15 cores.

**Processors for each replica** mattered as much. On 8 cores with 60 replicas at 200 changes a second, one run each, p99 was 1,797 ms with
`cpus = 2` and 302 ms with 1: a second processor spins looking for work whenever the first wakes. `up` now gives them one.
