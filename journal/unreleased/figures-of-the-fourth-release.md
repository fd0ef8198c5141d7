# The fourth release beside `9cc68fa`

*This describes [work that was never released](README.md), and not the product.*

[docs/performance.md](../../docs/performance.md) has the figures beside the peers. No run here had a wrong answer or a failed change.

## The mix on 32 cores

Three alternating runs of `57a6527` and `9cc68fa`, on one idle machine of 32 AMD EPYC cores. A rig outside the repository ran eight clusters side by side, for 1,000 samples a run, with the links and
the mix of `map-edits`. Its statements insert random bytes. Both builds ran as root, so their TCP connections could ask for BBR.

| ms | Limit | Target | `57a6527` | `9cc68fa` |
|---|--:|--:|---|---|
| p50 | | | 48, 47, 48 | 53, 49, 49 |
| p90 | | | 55, 53, 54 | 406, 415, 342 |
| **p99** | 75 | 100 | **138, 122, 118** | 959, 927, 822 |
| The worst | | | 399, 702, 558 | 1,499; 2,308; 1,856 |
| kB between regions for a change | | | 398, 395, 389 | 399, 403, 388 |
| CPU seconds of the whole run, with the rig | | | 769, 740, 730 | 638, 503, 523 |

The target is missed by a fifth, and the gain costs 1.4 times the CPU, the rig's forwarding included.

## Each size, on 8 cores

The build is `a06889b`, without the right to ask for BBR. `9cc68fa` had BBR, but for the last row. Each row of the rig alternated the builds on a virtual machine of its own. Each run of `map-edits` had its own machine,
and the host took 1, 7 and 8% of the CPU from the new build's, and 1, 0 and 12% from the old one's.

| p99, ms | Samples | Limit | Target | `a06889b` | `9cc68fa` |
|---|--:|--:|--:|---|---|
| `map-edits` | 1,000 | 75 | 100 | 170, 199, 233 | 1,870; 2,007; 2,148 |
| Its changes of 2 to 10 rows | | 42 | 60 | 63, 97, 105 | 1,091; 1,209; 985 |
| One row, on one link | 1,000 | 42 | 50 | 49, 51, 53 | 128, 227, 146 |
| 20 kB, in the tree | 420 | 44 | 60 | 98, 67, 63 | 710, 712, 763 |
| 100 kB, on one link | 700 | 50 | 70 | 80, 78, 90 | 354, 451, 379 |
| 1 MB from `COMMIT`, on one link | 280 | 122 | 155 | 187, 176, 186 | 1,450; 821; 710 |
| The same at 1 Gbit/s | 280 | 50 | 110 | 130, 113, 111 | 1,589; 1,584; 771 |
| The mix, with loss in bursts of 50 ms | 1,000 | 75 | 150 | 599, 483, 592 | 866; 1,002; 811 |
| 50 MB without BBR, in s | 1 | 4.1 | 6 | 5.2, 4.9, 4.9 | 78.8, 77.7, 81.3 |

Only the last row meets its target in all runs. The row with bursts put seven clusters on eight cores, of which the host took 8%, and even its median was 64 to 75 ms. On quieter cores an earlier build had 192 to 298.
One row costs 4.3 kB on the link against 2.6, and 100 kB costs 137 against 121.

**A false alarm.** A sweep of `inserts` gave the new build a median of 91 ms for one row, and the old one 50 on another machine. The host had taken 16% of the first machine's CPU, and 0.4% of the second's.
Side by side on three more machines the medians were 53, 50 and 63 against 57, 51 and 56, and for 100 rows 69, 59 and 65 against 332, 340 and 303. On the starved machine 10,000 rows took 1.0 s at the median, which is no better than
`9cc68fa` or PostgreSQL on theirs.

**The peers.** Their p99 in the mix is 3.4 to 6.2 s, where the other rig had given PostgreSQL 2.1 to 2.5. With one size a run, and 100 changes or fewer, PostgreSQL had 0.4 s for one row, 2.3 for ten, 0.85 for 1,000 and 1.6 for 10,000,
and MariaDB 0.4, 0.5, 0.8 and 2.1. So a large change is much slower for them after small ones than after its like. TCP's estimate of an idle link is the likely cause, and was not traced.

## Sweeps

Single runs of `map-edits`, as p50/p99 in ms. The first table has 500 changes at four a second.

| | No loss | 3% loss | Round trip of 2 ms | 20 ms | 200 ms |
|---|---|---|---|---|---|
| `a06889b` | 49/179 | 50/247 | 9/145 | 19/202 | 109/269 |
| The limit's p99 | 74 | 74 | 35 | 44 | 134 |

So with no loss at all the p99 is still 100 ms over the limit, and about as much at every distance. That points at the time for the largest changes on cores that 21 nodes share, and at the changes that queue behind them.

| Changes a second | 10 | 20 | 50 | 100 | 200 |
|---|---|---|---|---|---|
| `a06889b` | 49/442 | 50/993 | 90/1,277 | 8,454/16,294 | 37,388/42,566 |
| `9cc68fa` | 285/1,979 | 380/1,689 | 679/1,951 | 14,385/16,990 | |
| `a06889b`, on a second machine | | | 103/1,793 | 17,056/18,350 | |
| `9cc68fa`, there | | | 356/1,532 | 4,731/10,822 | |

**The cliff in the rate remains,** and from 50 a second the tail is no better than before, and on one machine worse. See [a-busy-branch](a-busy-branch.md).

## In the machines

Three voters, a relay and a replica on 8 cores, in three alternating runs. The flags are `--relays 1 --replicas 1 --branches 10 --changes 0/s --queries 0`, with `--data 320MB` for changesets and `50MB` for one row.

| | Target | `a06889b` | `9cc68fa` | Ratio of the medians |
|---|--:|---|---|--:|
| 1,000 scattered rows in one statement, ms | 0.3 | 145, 145, 178 | 325, 307, 308 | 0.47 |
| In 1,000 statements | 0.3 | 848, 649, 686 | 805, 708, 766 | 0.89 |
| Their merge | 0.3 | 128, 111, 121 | 312, 312, 315 | 0.39 |
| 300 MB by `INSERT`, s | 0.33 | 7.4, 8.6, 10.9 | 23.5, 23.1, 26.4 | 0.37 |
| By `LOAD DATA` | half of PostgreSQL's | 5.7, 5.3, 5.6 | 7.4, 7.6, 6.9 | 0.76, and 0.56 of PostgreSQL's |
| A first copy of 2 GB, s | 0.25 | 8.6, 5.1, 5.0 | 9.7, 8.8, 9.9 | 0.53 |
| One row, median ms | PostgreSQL's | 5.0, 6.8, 5.7 | 5.6, 6.0, 7.8 | 0.95, and 1.1 of PostgreSQL's |
| Commits a second | 2 | 2,558; 2,500; 2,892 | 2,016; 1,822; 1,856 | 1.38 |
| Point reads a second, for each core | | 28,900; 23,700; 29,000 | 25,400; 24,000; 25,300 | 1.14 |
| Reads by an index, the same | | 11,200; 12,600; 11,300 | 13,900; 12,400; 14,700 | 0.81 |

Every target is missed here, and most ratios are worse than those that the entries on [changesets](../scattered-rows.md), [imports](../rows-without-the-parser.md) and [copies](a-copy-is-the-packs.md) found on other machines.
Reads by an index were slower in two runs of three. That was not traced.
