# Figures of the second release

These were the current figures at `5677a85`, and "now" means that release. Its slow links were proxies that lost no packet.
Each cell has all its runs, in order. `1252a5d` ran in turn under the same generator. [docs/performance.md](../docs/performance.md) has today's figures.

## One-row changes to 240 replicas

This is the default size: 3 primaries, 6 relays, 240 replicas, 2 GB, 40,000 branches and 50,000 queries a second. All share one machine of 32 virtual AMD EPYC cores,
and the build was `92265b1`. **It is no quicker than `1252a5d`, and its median is 1.5 to 2 ms slower.** The host's other tenants took 34, 10 and 7 s of CPU from its first three runs, and 3 to 4 s from the others.

| | Target | Met? | Now | `1252a5d` |
|---|---|---|---|---|
| p99 lag to the last replica: `--changes 10/s --duration 50s`, 500 samples | 25 ms, and half of `1252a5d`'s | **missed** | 48, 45, 36 ms | 171, 25, 50 ms |
| Its median | | | 13.5, 12.8, 13.3 ms | 12.0, 10.9, 11.8 ms |
| p99 of the queries meanwhile | | | 4.7, 4.3, 4.1 ms | 4.3, 3.6, 4.5 ms |
| Cores that all replicas use meanwhile | | | 9.3, 9.2, 9.4 | 8.9, 8.5, 9.2 |
| The most private memory of a replica, with the small cache and heap that a crowded machine gets | 100 MB | met | 47, 47, 47 MB | 45, 43, 44 MB |
| p99 lag with 80 ms between regions, 250 samples | 105 ms | **missed** in two | 152, 97, 108 ms | 102, 177, 102 ms |
| p99 lag at 200 changes a second without queries, 2,000 samples, two runs | 100 ms | **missed** in one | 139, 85 ms | 713, 97 ms |

The other scenarios under [Commands](the-benchmark-in-full.md#commands) were [last measured in full](figures-of-the-first-release.md) for the first release.

## Lag by the size of a commit

This is the scenario `editing`: eight writers, commits from one row to 300 MB, and four replicas two hops away, over links of 80 ms and 100 Mbit/s.
Lag runs from `COMMIT` until the last replica has given the right rows. The limit is the links' delay plus one link's time for the rows' information.

| Rows | Commits | Limit at p50, p99 | p50 in ms | p99 in ms | p99 at `1252a5d`, in s |
|---|--:|---|---|---|---|
| 1 | 169 | 80, 80 | 88, 88, 88 | 165, 172, 195 | 44, 43, 43 |
| up to 10 | 240 | 80, 80 | 89, 88, 88 | 292, 175, 303 | 44, 43, 43 |
| up to 100 | 125 | 80, 82 | 95, 92, 92 | 161, 165, 193 | 42, 42, 41 |
| up to 1,000 | 44 | 80, 97 | 116, 113, 120 | 465, 878, 881 | 39, 39, 40 |
| up to 10,000 | 15 | 83, 268 | 242, 234, 239 | 572, 540, 629 | 45, 37, 37 |
| up to 100,000 | 5 | 583, 1,546 | 842, 843, 942 | 1,105; 1,155; 985 | 6.6, 6.6, 6.7 |
| up to 1,000,000 | 2 | 3,510, 14,754 | 6,758; 6,423; 6,746 | 23,364; 22,757; 23,200 | 65, 64, 65 |
| A merge to `main` | 78 | 80, 80 | 109, 111, 110 | 1,147; 2,931; 1,176 | 43, 44, 40 |

With so few commits a p99 is the worst or second worst. A replica may read rows through before it has them all, which is how a commit can beat its limit.
While the 300 MB commit was on its way, replicas were whole up to 15 s later than they showed a small one. No read was refused.

## Big commits, slow links and empty nodes

| | Target | Met? | Now | `1252a5d` |
|---|---|---|---|---|
| 300 MB down 4 hops of 100 Mbit/s, over one link's 26 s | 1.2x | met | 1.01, 1.01, 1.01 | 4.8, 5.0, 5.0 |
| p99 of small edits meanwhile; quiet, it is 10 ms | 50 ms more | **missed** in one | 33, 92, 37 ms | 85, 87, 90 s |
| Reads refused meanwhile | none | met | 0, 0, 0 | 11,526; 12,315; 12,255 |
| 30 MB to 40 replicas of one relay, each node at 100 Mbit/s, over one copy's time | 2x | **missed**, but met [on separate machines](#on-separate-machines) | 2.4, 2.2, 2.1 | 42, 42, 42 |
| An update of 300 scattered rows, on the wire | in proportion | met | 57, 57, 57 kB | 2,049; 2,051; 2,058 kB |
| Its lag over 80 ms at p50; one row takes 43 ms, and sending 5 ms | as one row's, plus sending | **missed** | 75, 75, 74 ms | 19, 19, 19 s |
| Catching up on 125 MB of 1.2 MB commits, from the start of the process, over the link's 1.1 s | 1.5x | **missed** | 1.96, 1.83, 1.84 | 56, 56, 56 |
| A whole empty tree of 4 hops, over one link's time | 1.5x | met | 1.08, 1.08, 1.09 | 4.4, 4.4, 4.4 |
| Its first answer | 5 s | met | 0.55, 0.52, 0.49 s | 53, 53, 53 s |
| 40 empty replicas at once: the last first answer | 5 s | met | 3.4, 3.2, 3.1 s | 19, 22, 21 s |
| All 40 are whole, on 8 shared cores | | slower | 30, 31, 27 s | 19, 22, 21 s |
| Queries answered locally with a disk a twentieth of 2 GB, at skew 1.01 | 99.9% | **missed** | 71, 73, 68% | |
| Their p99, over a full replica's | 1.5x | **missed** | 1.68, 1.51, 1.71 | |
| That replica's p99 lag; a full one has 6.1, 5.7, 5.3 ms | the same | **missed** | 7.0, 6.6, 6.4 ms | |
| A cold scan, of a link of 100 Mbit/s and 80 ms | 80% | met, but [not at 1 Gbit/s](what-the-disk-cache-keeps.md#hit-rates-and-cold-scans-in-the-benchmark) | 92, 90, 92% | |

Each row of this table and the one above ran on a virtual machine of its own, with 8 AMD EPYC cores. The builds were `8798357`, `61993b1` for the scattered updates,
and `2b060c9` for catching up and empty nodes.

## At 20 GB

These ran at `9ca7e0d` on one machine of 32 cores, with `--primaries 1 --data 20GB` and 40,000 branches. The empty replicas have `--set 'keep=[]'`, and share no files.

| | Target | Met? | |
|---|---|---|---|
| One empty replica to its first right answer | 2 s | met | 0.11, 0.12, 0.09 s |
| 240 at once, on those 32 cores | 5 s for 40 | | 5.4, 6.7, 7.3 s |
| Queries answered locally by a cache of 1 GB, after 30 s and still filling | 99.9% | **missed** | 55, 53, 55% |
| Their p99; a full replica has 1.7, 1.8, 1.8 ms | 1.5x | **missed** | 19, 69, 15 ms |

[Caching followers](../docs/guides/sizing.md#what-2-tb-needs) extrapolates to 2 TB.

## Writes beside PostgreSQL and MariaDB

All ran in turn on loopback, on 32 virtual AMD EPYC cores, with `--data 20MB --branches 100 --changes 0/s --queries 0` and RelayChain at `9ca7e0d`.
The target is twice as good as each peer. Against the better one it is met only for the small commits beside a big one.

| | RelayChain | `1252a5d` | PostgreSQL 18.6 | MariaDB 10.11 |
|---|---|---|---|---|
| 301 MB to 4 replicas, from the first statement, in s | 2.4, 2.0, 2.1 | 5.4, 5.2, 5.7 | 2.8, 3.3, 2.7 | 12.7, 14.4, 13.4 |
| The same from `COMMIT`, before which PostgreSQL has sent it | 1.3, 1.0, 1.1 | 1.9, 1.9, 1.9 | 0.04, 0.05, 0.07 | 5.6, 5.9, 5.8 |
| The worst lag of small commits meanwhile, in ms | 32, 24, 35 | 1,798; 1,788; 1,875 | 84, 90, 90 | 5,489; 5,730; 5,722 |
| p99 lag of one row to 24 replicas, 3 hops, 500 samples, in ms | 9.4, 8.3, 8.5 | 8.9, 8.1, 8.9 | 8.8, 8.7, 8.6 | 8.0, 7.8, 12.7 |
| Commits a second of 32 writers on one branch; the target is 6,000 | 3,699; 3,034; 1,899 | 514, 580, 511 | 16,089; 14,769; 11,506 | 10,141; 10,869; 5,833 |

In the last row RelayChain has three voters and the peers one primary, and other tenants of the host took 3, 16 and 61 s of CPU during RelayChain's runs.

## Reads beside MariaDB and PostgreSQL

`test/sysbench/compare.sh bin/relaychain` gives thousands of queries for each second of a server's CPU: a million rows, uniform keys, 8 connections, three alternating runs of 1 s.
Each server had two cores of a **busy** 32-core AMD EPYC machine, so take ratios under 1.3 as ties. The peers have a 512 MB cache, and RelayChain what `up` gives it (512 MiB; 16 MiB in 1252a5d).
PostgreSQL's box is a GiST index on its own `point` type. The target, twice the better peer on points, ranges, index lookups and boxes, is **missed**: [why](operators.md).

| Prepared | RelayChain | 1252a5d | MariaDB 10.11 | PostgreSQL 18 |
|---|---|---|---|---|
| Point | 28.5, 27.4, 29.4 | 24.1, 21.8, 22.5 | 24.3, 21.9, 19.8 | 20.5, 18.3, 14.1 |
| Range of 100 rows | 10.2, 13.6, 15.2 | 7.78, 8.92, 8.84 | 11.2, 12.5, 12.8 | 6.29, 7.22, 8.12 |
| The same with `ORDER BY` | 11.7, 11.1, 11.8 | 2.97, 2.36, 2.76 | 6.89, 5.81, 6.14 | 5.98, 7.03, 5.8 |
| With `DISTINCT` | 12, 11, 12.1 | 2.77, 2.52, 2.49 | 5.41, 5.29, 5.38 | 6.74, 7.4, 6.13 |
| 10 rows by a secondary index | 15.5, 16.9, 16 | 9.49, 8.76, 8.51 | 11.9, 9.98, 9.2 | 15.5, 15.1, 14.3 |
| Index join, 20 rows | 8.1, 9.8, 9.62 | 0.0473, 0.0457, 0.0484 | 5.79, 6.56, 7.26 | 8.62, 8.62, 7.58 |
| Box, 20 of 200,000 points | 8.61, 8.73, 9.82 | no `MBRContains` | 7.17, 6.57, 7.2 | 10.8, 8.28, 10.1 |
| `oltp_read_only`, transactions | 1.2, 1.29, 1.36 | 0.572, 0.665, 0.729 | 0.992, 0.985, 1.11 | 0.826, 0.923, 0.971 |

| Text | RelayChain | 1252a5d | MariaDB 10.11 | PostgreSQL 18 |
|---|---|---|---|---|
| Point | 21.6, 21.3, 25.9 | 22.6, 19.5, 23.3 | 18, 17, 22.3 | 11.6, 12.6, 11.4 |
| Range of 100 rows | 16, 13.6, 11.8 | 11.8, 12, 9.78 | 10.8, 9.69, 9.29 | 5.38, 6.52, 7.03 |
| The same with `ORDER BY` | 12.1, 10.6, 12.6 | 2.52, 2.75, 3.08 | 6.17, 5.52, 7.17 | 5.17, 6.34, 6.44 |
| With `DISTINCT` | 11.1, 11.4, 12.9 | 2.51, 2.47, 2.3 | 4.88, 4.59, 5.02 | 5.44, 5.13, 5.69 |
| 10 rows by a secondary index | 15.1, 16.8, 16 | 8.61, 9.92, 10.8 | 9.2, 8.77, 13.7 | 11.4, 9.96, 11.6 |
| Index join, 20 rows | 7.78, 8.82, 10.6 | 0.0586, 0.0544, 0.0632 | 4.94, 5.27, 6.97 | 4.72, 4.64, 4.66 |
| Box, 20 of 200,000 points | 9.48, 11.2, 10.1 | no `MBRContains` | 7.74, 6, 5.94 | 9.91, 9.55, 7.69 |
| `oltp_read_only`, transactions | 1.54, 1.52, 1.4 | 0.757, 0.761, 0.817 | 1, 0.931, 0.954 | 0.696, 0.733, 0.948 |

## On separate machines

These are virtual machines whose traffic goes through tunnels. [The journal](real-machines.md) has the machines, the method and the other runs.

| | Target | Met? | Now | `1252a5d` |
|---|---|---|---|---|
| 520 MB to 240 replicas in sites 80 ms and 1 Gbit/s apart, six to a machine; one link takes 4.5 s | 2x that | **missed** | 37, 32, 52 s | 104 s, 123 s, and cut off |
| p99 of small edits meanwhile; quiet, it is 114 to 162 ms | | | 546, 175, 231 ms | 20 s, 39 s |
| Reads refused meanwhile | none | met | 0, 0, 0 | 0, 0 |
| 50 MB to 40 replicas of one relay, each on a machine at 400 Mbit/s, over one copy's time | 2x | met | 1.72, 1.53, 1.61 | 84, 73, 74 |
| p99 lag to 1,000 replicas, five hops deep, at 50 MB | | | 209, 151, 188 ms | not run in turn |
| Those 1,000 and their 30 relays start empty at once: until all serve; until all are whole | | | 10 s; 170 s, in one run | not run in turn |

On machines with twice the cores for each relay, the first release gave those 1,000 a p99 of 58 and 76 ms, and made them whole in 25 and 108 s.
