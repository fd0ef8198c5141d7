# This release beside `5677a85`

All runs are on one virtual machine with 32 AMD EPYC cores, under one generator, and none had a wrong answer.
[docs/performance.md](../docs/performance.md) has the current tables.

## One row on lossy links

Three alternating runs of `test/links/compare.sh lag`, each of 996 samples at 12 changes a second. Big commits on other links ran beside
`1d120bf`. The figures are p50/p99 in ms.

| | Target | `1d120bf` | `5677a85` |
|---|---|---|---|
| No loss | median 55 | 46/50, 46/49, 46/49 | 87/93, 87/90, 86/89 |
| No loss, `discover = false` | | 86/89, 86/90, 86/90 | 87/92, 87/89, 86/90 |
| 1% loss | p99 100 | 46/59, 46/51, 46/62 | 126/326, 126/329, 120/335 |
| 1% loss, `discover = false` | p99 100 | 86/91, 86/90, 86/91 | 126/391, 101/338, 125/316 |
| Bursts and a stalling relay | p99 110 | 46/88, 46/88, 46/88 | 126/321, 125/348, 90/570 |
| A relay is killed: the worst lag | 50 over the usual | 97, 91, 91, with a usual p99 of 53, 52, 49 | 119, 100, 99 |
| A relay hangs | the same | 96, 92, 93, with 56, 60, 55 | 361, 361, 361 |

The last two rows of `1d120bf` are from the series before. Their replicas list a second relay, which is 40 ms farther.
At one change a second and 1% loss, with 1,008 samples over 16 clusters, three more alternating runs gave 46/48, 45/48 and 46/48,
against 88/321, 86/321 and 87/320.

## Big commits

Three alternating runs at `fc251bd`, in seconds until the replica is whole. A run was given up after 120 s. Sweeps of lag ran beside them, and
loaded the machine more during the runs of `5677a85`.

| | Target | `fc251bd` | Plain TCP | `5677a85` |
|---|---|---|---|---|
| 50 MB | | 4.6, 4.6, 4.6 | 4.9 | 6.7, 5.0, 15.6 |
| 50 MB at 1% loss | 1.3 times plain TCP | 5.0, 5.1, 5.4 | 5.3, 5.1, 5.0 | 78, 79, 82 |
| 30 MB with jitter | 1.5 times | 3.2, 4.4, 3.1 | 3.6, 3.5, 3.6 | given up, three times |
| 30 MB beside a BBR flow | 1.5 times | **11.8**, 6.5, 6.9 | 7.0, 7.5, 6.3 | given up, three times |
| 30 MB beside a Reno flow | 1.5 times | 4.6, 4.4, 4.8 | 3.9, 4.0, 4.0 | 93, 90, 94 |

At `1d120bf` the last row took 5.2, 6.0 and 4.3 s against 3.9, 3.9 and 4.0, so one run was just over the target.
[bulk-on-lossy-links](bulk-on-lossy-links.md) has the runs without BBR.

## 240 replicas on one machine

Alternating, with 1,000 samples. The host's other tenants decided these more than the builds did, so they show no loss and no gain in the tail.

| | `5677a85` | `1d120bf` | `5677a85` | `1d120bf` | `5677a85` | `1d120bf` |
|---|--:|--:|--:|--:|--:|--:|
| Seconds that the cores waited for the host | 6 | 387 | 24 | 5 | 143 | 50 |
| Median lag, in ms | 12.6 | 24.0 | 10.9 | 11.2 | 14.3 | 12.9 |
| p99 lag | 41 | 221 | 46 | 37 | 85 | 46 |
| Median confirmation | 6.3 | 6.0 | 4.4 | 3.3 | 5.6 | 3.7 |
| Cores of the six relays | 0.45 | 0.77 | 0.46 | 0.62 | 0.49 | 0.68 |
| Cores of the replicas | 9.2 | 10.8 | 8.9 | 9.2 | 9.9 | 10.1 |

## What is missed

| Target | Result | What is known |
|---|---|---|
| A median confirmation of 2.8 ms at full size | 3.3 and 3.7 ms, and 6.0 on a starved host | It is 2.4 to 2.5 in a small cluster. The barrier now overlaps execution; caching plans and not hashing twice would save 0.2 ms more |
| One-row edits within 50 ms of quiet during a big commit | missed in one run of three with loss and with jitter, and in all three beside a BBR flow | A rival keeps the link's queue full, and one link has no second path. Three designs of bulk were tried |
| The same on [real machines](real-machines.md), during 520 MB | p99 0.9 to 1.3 s, against 0.23 s in one run of `5677a85` | **A regression**, and not traced. The relays were at 75 to 80% of their CPU. An earlier trial without the window had the same tail |
| 520 MB to 240 replicas in 20 s | 45, 53, 45 s, against about 95 and 54 | Each relay sent 22 to 31 of its 40 copies itself, so the replicas share little where the relay's link is fast |
| p99 within 150 ms over a path of 120 ms on real machines | 144, 149, **153** ms, against 354, 311, 344 | The median is 134 to 137 ms in both builds |
| No node writes a commit twice | the voter that makes it does | See [a-copy-is-a-replay](a-copy-is-a-replay.md), which also has the slower single copy above 1.5 Gbit/s |
| 40 empty replicas within twice one copy's time | 1.8 to 3.2 times | The same file |
| Under 100,000 lines of source | 121,000, from 110,000 | Three searches for dead code and twins found a few hundred lines. What is left is documented behaviour: see [where-sql-stops](where-sql-stops.md) |

## As the manual gave them

### From a change to the last replica

The figures from here on are of commit `1d120bf`, which had no datagrams. [The journal](figures-of-the-third-release.md) has its runs on separate machines. The present program
[answers up to a tenth fewer queries a core](what-the-fixes-cost.md) than that, and may [make up to a fifth fewer changes a second](what-safety-and-strain-cost.md) across many branches than `db34dfc`.

Three voters, six relays and twelve replicas are in seven regions. The links between regions carry real packets, with a round trip of
80 ms at 100 Mbit/s. Each run has 1,000 one-row commits at eight a second, and the settings are the defaults. The listed tree is two links
deep, and a [short cut](../docs/internals/replication.md#short-cuts) is one. The peers cascade down the listed tree, with BBR.

| ms | Limit | RelayChain | PostgreSQL 15 | MariaDB 10.11 |
|---|--:|---|---|---|
| No loss: p99 | 40 | 51, 51, 50 | | |
| 1% loss: median | 40 | 46, 47, 46 | 86, 86, 86 | 87, 86, 86 |
| **1% loss: p99** | 40 | **52, 53, 51** | 1,017; 2,275; 1,324 | 415, 391, 388 |
| The same with `discover = false`: median | 80 | 87, 87, 86 | | |
| The same with `discover = false`: p99 | 80 | 94, 92, 90 | | |
| 1% loss in bursts of 50 ms, while a relay stalls for 200 ms every 3 s: p99 | 80 | 89, 89, 88 | 981; 1,215; 881 | 416, 507, 406 |
| A relay is killed: the worst lag, at 20 changes a second | 80 | 97, 91, 91 | | |
| A relay hangs: the same | 80 | 96, 92, 93 | | |

PostgreSQL's tail depends on the rate, and was under 500 ms in other trials. Where nothing is lost and the paths are
equally long, the three are level. [The journal](the-log-takes-every-good-path.md#sweeps) sweeps loss, distance and rate.

### Big commits on bad links

One commit crosses one link of 80 ms and 100 Mbit/s, beside 50 one-row commits a second. The limit is one plain TCP connection
with BBR that carries as many bytes. With one link, a lost packet does delay a small commit.

| | Plain TCP, in s | Until the replica is whole, in s | p99 of one row meanwhile, in ms | The same before and after |
|---|---|---|---|---|
| 50 MB | 5.0, 4.9, 4.9 | 4.8, 4.8, 4.6 | 93, 97, 82 | 75, 56, 55 |
| 50 MB at 1% loss | 5.2, 5.1, 5.1 | 5.3, 5.1, 5.0 | 168, 219, 156 | 147, 129, 161 |
| 30 MB with 0 to 20 ms of jitter | 3.5, 3.5, 3.6 | 3.3, 4.9, 3.4 | 99, 103, 152 | 100, 103, 71 |
| 30 MB beside another TCP flow | 5.7, 6.2, 6.0 | 6.5, 6.7, 6.5 | 382, 355, 380 | 318, 205, 146 |

### Lag by the size of a commit

Eight writers make commits from one row to 50 MB. Four replicas are two links of 80 ms and 100 Mbit/s away, with no loss and no short cut.
The limit is the links' delay plus one link's time for the information in the rows. The plot shows the middle run of three for each point.
The larger sizes have few samples, from 24 of up to 1,000 rows to one of the largest, so their p99 is the worst commit.

![Lag by the size of a commit](lag-by-size-at-1d120bf.svg)

### 240 replicas on one machine

This is the benchmark's default size: 3 primaries, 6 relays, 240 replicas, 2 GB, 40,000 branches and 50,000 queries a second, here with
1,000 changes at 20 a second. The tail is 250 processes waiting for 32 cores, which no deployment has. The host's other tenants took
387, 5 and 50 s of CPU from the three runs.

| ms | Median | p99 |
|---|---|---|
| Lag to the last replica | 24, 11, 13 | 221, 37, 46 |
| Confirmation | 6.0, 3.3, 3.7 | 108, 13, 19 |
| A query | 0.8, 0.5, 0.5 | 505, 5.1, 7.1 |

A replica took at most 51 MB of private memory. Reads and writes a second, and runs at 20 GB, were
[last measured](figures-of-the-second-release.md) for the previous release.
