# The figures of the first release

These were the current figures at `1252a5d`. [docs/performance.md](../docs/performance.md) has today's, and the method.

Each cell has all three runs, in order. A target is met only if every run meets it. No run had a wrong answer or a failed statement.
Rows marked † differ from the default size of 3 primaries, 240 replicas, 2 GB and 40,000 branches; [Commands](the-benchmark-in-full.md#commands) gives each size.

| | Target | Met? | Machine A | `baseline` on A | Machine B |
|---|---|---|---|---|---|
| p99 lag to the last of 240 replicas, at 50,000 queries a second | 25 ms | **missed** in one | 22.2, 17.8, 26.3 ms | 112, 53.9, 68.5 ms | |
| Its median | | | 9.8, 10.0, 10.1 ms | 21.0, 20.6, 18.3 ms | |
| p99 of the queries meanwhile | | | 1.4, 1.3, 1.3 ms | 5.6, 3.6, 3.5 ms | |
| Cores that all replicas use meanwhile | | | 6.9, 7.0, 6.8 | 17.4, 16.9, 16.0 | |
| p99 lag with 80 ms between regions | 105 ms | met | 95, 100, 99 ms | 134, 142, 114 ms | |
| p99 lag to 240 replicas, with one primary † | | | | | 10.2, 9.2, 8.5 ms |
| The same at 1,000,000 branches † | 1.2x | met | | | 1.00x, 0.87x, 0.95x |
| At 10 GB and 40,000 commits deep, against a tenth of both † | 1.2x | **missed** in two | | | 1.14x, 1.30x, 1.32x (11.2, 9.7, 10.9 ms) |
| p99 lag at 200 changes a second, without queries | 100 ms | **missed** in one | 88, 113, 76 ms | 594, 603, 294 ms | 21, 23, 16 ms |
| Changes a second, the primaries alone † | 2,000 | met | 6,579; 5,938; 2,510 | 5,446; 5,525; 5,444 | |
| Point queries a second per core | 15,000 | met | 20,950; 21,618; 19,933 | 12,945; 12,562; 13,615 | |
| Range queries (20 rows) a second per core | 2x Dolt | [met](#beside-dolt) | 14,932; 14,935; 14,494 | 7,446; 7,885; 9,087 | |
| Index lookups (8 rows) a second per core | 2x Dolt | [met](#beside-dolt) | 7,087; 7,609; 6,814 | 4,101; 4,121; 4,686 | |
| Bulk load of 200 MB † | 2x Dolt | [met](#beside-dolt) | 49, 32, 36 MB/s | 30, 26, 25 MB/s | |
| Catching up on 216,000 changes † | 20 s | met | 16.0, 13.8, 17.5 s | | |
| A new replica copies 2.6 GB over loopback | 1,140 MB/s | met | 1,187; 1,309; 1,338 MB/s | 153, 161, 159 MB/s | |
| Its first query after that | 1 s | met | under 0.01 s | the same | |
| Worst lag when a relay dies | 250 ms | met | 28, 55, 18 ms | | |
| Worst lag when it goes silent | 1 s | met | 172, 160, 169 ms | | |
| p99 lag of small changes during a 500 MB import † | 3x quiet | **missed** in two | 2.2x, 6.0x, 3.7x | | 1.4x, 1.7x, 1.9x |
| Bytes per hop for a one-row change † | 4 kB | met | 902, 922, 910 | 12,921; 12,987; 12,887 | |
| The most private memory of any of the 240 replicas | 100 MB | met, but see below | 48, 48, 48 MB | 82, 83, 82 MB | |
| The same of one saturated replica, with the default settings | | | 91, 93, 91 MB | 148, 151, 149 MB | |
| A routine collection at 200 MB † | | | 117, 139, 359 ms | | 48, 54, 57 ms |
| The same at 2 GB † | the same time | within 16% | 104, 137, 207 ms | | 56, 62, 57 ms |
| Query p99 during it against quiet, at 200 MB † | 1.5x | met | 1.12x, 1.23x, 1.26x | | 1.01x, 1.01x, 1.01x |
| The same at 2 GB † | 1.5x | **missed** in one | 1.14x, 1.22x, 2.20x | | 1.03x, 1.04x, 1.04x |

The 240 replicas have the `heap_growth_percent = 100` that a crowded machine gets. With a 16 MiB cache and otherwise default settings a replica **passes 100 MB** during a 500 MB import
(110 to 125 MB), and [on machines of its own](#on-separate-machines). One that has 2.6 GB to itself serves it [under a cap of 200 MB](memory-and-history.md#trying-a-memory-cap).
[The journal](missed-targets.md) says what stands in the way of each missed target.

**The machines** were virtual, each with 32 AMD EPYC cores and 125 GB, and ran nothing else. The data fitted in the page cache.
A has processors of family 25 and Linux 6.18. B has family 26 and Linux 7.3, and is about twice as fast, so compare figures only within a machine.
A's host had other tenants. In the rows marked † they took up to a sixth of its CPU during RelayChain's second and third runs, and none during `baseline`'s.
In the other rows they took at most 2%, and the most during `baseline`'s run of 112 ms.

**The builds** were RelayChain at `be8a8de` and `baseline`, which is commit `09a3fda`, in turn, under one generator and with the same settings.
A's rows without † are from `f054001`, which differs in a voter's use of memory and in the errors of failed statements.

## Beside Dolt

Dolt 2.3.0 cannot bear the default size, so both ran the same smaller work, in turn, three times, on machine B. Dolt was built from its `v2.3.0` source,
with the go-mysql-server that RelayChain uses, which is five hours newer than its own. [Dolt](the-benchmark-in-full.md#dolt) says how it is run.

| `--data 200MB --warmup 3s` and | RelayChain | Dolt | Ratio |
|---|---|---|---|
| p99 lag at 40,000 branches: `--dolt-branches 40000 --edited-branches 4000 --relays 2 --replicas 2 --queries 2 --changes 1/s --duration 60s` | 17.0, 4.3, 4.9 ms | 157, 423, 705 ms | 9.2, 98, 143 |
| Its median | 3.0, 3.1, 2.9 ms | 108, 115, 110 ms | 36, 37, 37 |
| p99 lag: `--branches 4000 --relays 2 --replicas 2 --queries 10 --changes 2/s --duration 30s` | 4.7, 4.2, 4.0 ms | 60, 90, 136 ms | 13, 21, 34 |
| Point queries a second per core: `--branches 4000 --scenario reads --duration 9s` | 40,959; 42,566; 40,714 | 8,250; 9,296; 9,299 | 5.0, 4.6, 4.4 |
| Range queries, in the same runs | 29,155; 30,173; 28,644 | 4,163; 4,358; 4,552 | 7.0, 6.9, 6.3 |
| Index lookups, in the same runs | 18,844; 20,227; 19,020 | 3,780; 4,000; 4,224 | 5.0, 5.1, 4.5 |
| Changes a second: `--branches 4000 --scenario writes --backlog 2000` | 8,446; 10,578; 10,070 | 511, 632, 582 | 17, 17, 17 |
| Bulk load: `--branches 4000 --scenario load --import 100MB` | 92, 93, 92 MB/s | 34, 34, 34 MB/s | 2.7, 2.7, 2.7 |

The lag rows have 60 samples a run, so their p99 is the worst. Statements that go through the planner gain less. Of sixteen kinds on four cores, none is
slower than Dolt and seven are twice as fast; on one core three are slower, at 0.7 to 0.8 of its speed ([the journal](table-speed-beside-dolt.md)).

## On separate machines

At `be8a8de`, on virtual machines whose traffic goes through tunnels. In the first two rows four more machines send the queries.
[The journal](real-machines.md) has the machines, the method and the other runs.

| | Target | Met? | |
|---|---|---|---|
| p99 lag to 240 replicas, each with its own copy, at 50,000 queries a second | 25 ms | **missed** in one | 24, 301, 22 ms |
| The same with 80 ms between sites | 105 ms | **missed** in two | 112, 102, 108 ms |
| The same with the queries in the generator's own tunnel | 105 ms | **missed** | 161, 138, 142 ms |
| p99 lag at 200 changes a second | 100 ms | **missed** in one | 129, 50, 41 ms |
| Worst lag with 80 ms between sites, when a relay's machine is destroyed; the leader's | 1 s; none | met | 326 ms; 2.8 s |
| A replica's private memory, with a 16 MiB cache | 100 MB | **missed** | median 106 MB, at most 130 |
| p99 lag to 1,000 replicas, five hops deep, at 50 MB | | | 58, 76 ms |

The most data measured is 10 GB. For 2 TB there is only [an extrapolation](own-store-or-pebble.md) from an index of 10<sup>8</sup> chunks.
