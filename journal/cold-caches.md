# Replicas with cold CPU caches

**Problem.** With 240 replicas on 32 cores, each answers 208 queries a second, and finds the CPU's caches cold every time. A query
costs about 215 µs that way and 80 in a hot loop. The profile is flat, so the plan was to touch fewer lines, and to keep nothing
that gains under 4%. Of five changes, one passed.

**Method.** The machine was busy (a load of 25 to 370 on 32 cores), which made lags useless and moved CPU times by 10% from one minute
to the next. So the two builds ran at the same time, each in its own cluster, and swapped directories between pairs:
`bench --binary B --data 300MB --replicas 24 --relays 2 --queries 5000 --changes 5/s --set cpus=1 --warmup 8s --duration 15s`.
Figures are the cores that the 24 replicas used. Runs this short are mostly first touches of each branch and leaf.

## Kept: one flat cache

Tree nodes, roots, tables and schemas were in otter, whose reads and inserts took 11% of a query. Head commits had a table of their own.
`internal/model/addrcache` replaces both. An address is already a hash, so it picks a set of five tags and pointers in one cache line.
Reads take no lock, and a clock hand keeps the bytes in bounds. Its reads and inserts take under 3%.

| | otter | addrcache (33599ba) | |
|---|---|---|---|
| Cores, as above | 1.356, 1.369 | 1.244, 1.260 | -8%, -8% |
| With 8 CPUs each, at 1 and at 20 changes a second, and a profiler on the new build only | 1.527, 1.867 | 1.463, 1.724 | -4%, -8% |
| `--scenario reads`: points a second per core | 13,318, 11,100 | 14,178, 11,592 | +6%, +4% |
| Ranges | 8,182, 7,149 | 8,814, 7,618 | +8%, +7% |
| Index lookups | 4,691, 4,373 | 5,487, 4,774 | +17%, +9% |
| Private MB after that scenario | 149, 146 | 164, 146 | |

It gives up otter's admission by frequency, so a long scan can push out leaves that are read less than once in a lap of the hand.
Hit rates were not measured. Inner nodes still have a budget of their own.

## Dropped

None of these was committed.

| Idea | Without | With | |
|---|---|---|---|
| Profile-guided optimisation, from 29 nodes under queries and 20 changes a second | 1.451, 1.475, 1.378 | 1.467, 1.487, 1.394 | 1% worse |
| The same, 12 replicas at 200 changes a second | 1.228, 1.398, 1.247 | 1.126, 1.452, 1.261 | Only in the first pair, where `perf` slowed the other side |
| The same, points a second per core | 12,447, 14,324 | 12,533, 14,515 | 1% better, for 5 CPU minutes on a clean build |
| Huge pages for the heap, by `madvise` (8 CPUs each; one pair) | 1.392 | 1.389 | Nothing, though 800 MB did become huge. I had expected 10% from the TLB |
| Remember the block in which each ref was found; and reuse a connection's buffers for columns and rows, which saves six allocations | 1.314, 1.356, 1.397 | 1.285, 1.338, 1.382 | 1 to 2% for both together |

Two settings were tried, in one pair each. One CPU for each replica took 1.194 cores against 1.245 with two; a local cluster of 240 on 32
cores already has one. `heap_growth_percent = 1000` took 1.305 against 1.349 at 100, with 90 MB against 49.

## Collection of the heap is not the tail

Lag is that of the slowest replica, and each collects its heap for 7 to 9 ms every 5 or 6 s. With 240 of them, about three changes in
ten meet one that is collecting, so I guessed that this made the tail. Traces of four replicas with one CPU say otherwise: a pause or
an assist took at most 0.4 ms, and the rest is marking, which gives way to the network. With almost no collection, lag to the last of 24
fell only from 7.1 to 6.9 ms at the median, and from 10.3 to 9.3 at p90.

## Where a confirmation's 4 ms go

From a trace of two one-row commits at an idle leader with one CPU:

| | ms |
|---|---|
| Reading, parsing and starting to bind | 0.3 to 0.4 |
| Confirming that it still leads, before the read | 0.3 to 0.5 |
| Planning, editing the tree, making the cargo | 1.5 to 1.6 |
| Raft, with a sync of 1 ms, and applying | 1.8 to 1.9 |
| The reply | 0.1 |

The statement's CPU is code that runs cold, and is as flat as a replica's: opening the branch 11%, the cargo 12%, writing the tree 9%,
the parser 8%, finding the row 7%, the analyzer 5%. A direct path for `UPDATE` could save the parser, binder and analyzer, about 0.4 ms of
25, and would be a second way to write. It was not built.

## What stands in the way

This and the section above were taken further in [short-path-for-lookups](short-path-for-lookups.md) and [direct-updates](direct-updates.md).

Of a replica's CPU now, 27% is in system calls, most of it the socket and `epoll`, and Go's scheduler takes about 10% more. Opening the
branch and table is 19%, finding the rows 14%, and allocation, spread through these, 13%. Each part is a chain of first touches.
Saturated, a core answers 11,600 to 14,300 point queries a second, depending on its neighbours, against the target of 15,000.
