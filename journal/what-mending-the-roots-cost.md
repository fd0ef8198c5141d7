# What mending the roots cost

The benchmark of [real edits](../docs/performance.md#real-edits) ran for 20 s after 5 s of warm-up, on one idle machine with 32 cores. The two programs alternated. Each run has 321 samples.

| | `49fb151c` | `f7581f4e` |
|---|---|---|
| Median lag, ms | 60, 60, 59 | 60, 61, 59 |
| p99, ms | 242, 252, 223 | 235, 227, 221 |
| The worst, ms | 424, 415, 397 | 454, 526, 443 |
| A merge's confirmation, median ms | 19.5, 17.9, 18.0 | 20.8, 19.7, 21.3 |
| CPU of the whole run, s | 144, 139, 138 | 145, 152, 144 |

The lag is unchanged up to p99. The slowest change and a merge take about a tenth longer, and the run takes 4% more CPU. Merges on a long history were not timed.

## With signed entries

The same benchmark, again three alternating runs. The machine was busier during the first pair.

| | `49fb151c` | `17e09a4a` |
|---|---|---|
| p99 from the commit, ms | 232, 238, 210 | 221, 239, 226 |
| Up to 10,000 rows until all have read them, p99 ms | 485, 413, 411 | 506, 481, 502 |
| kB for each commit | 9.4 | 9.5 |
| CPU of the whole run, s | 162, 140, 138 | 157, 153, 148 |

For merges on a long history, a lone primary took 30,000 one-row commits and 20 changes of columns on `main`. Then it merged 100 one-row branches from before them.

| | `49fb151c` | `17e09a4a` |
|---|---|---|
| Median merge, ms | 5.2, 2.8, 3.3 | 5.0, 4.5, 7.1 |
| The worst, ms | 23, 7, 6 | 29, 8, 35 |

The biggest edits take about a fifth longer, and the run 9% more CPU by the medians. Such merges take about half as long again, though the runs overlap.

## With read locks across nodes, and the fixes of clocks and promotions

The same benchmark, in three alternating runs. The first pair was again the slowest.

| | `49fb151c` | `c05645d3` |
|---|---|---|
| p99 from the commit, ms | 277, 236, 223 | 235, 231, 215 |
| The worst lag, ms | 467, 397, 394 | 530, 463, 441 |
| Up to 10 rows until confirmed, p99 ms | 15, 11, 10 | 20, 20, 20 |
| Up to 10,000 rows until all have read them, p99 ms | 445, 371, 391 | 498, 442, 455 |
| CPU of the whole run, s | 158, 143, 133 | 160, 145, 143 |

The p99 is unchanged, and the biggest edits take a sixth longer. The slowest small edit is confirmed 9 ms later, for a cause that was not sought. The round trips that
consistent snapshots and generated keys gained were not timed.

## With all fixes

The same two benchmarks, in three alternating runs. The host was busy during the first two runs of `49fb151c`, whose cores waited 53 and 37 s for it. The others waited under 6 s.

| | `49fb151c` | `8e3b4a24` |
|---|---|---|
| Median lag, ms | 88, 71, 63 | 61, 65, 61 |
| p99 from the commit, ms | 328, 334, 228 | 225, 268, 240 |
| The worst lag, ms | 738, 584, 477 | 454, 652, 502 |
| Up to 10,000 rows until all have read them, p99 ms | 736, 581, 418 | 461, 640, 499 |
| A merge on the long history, median ms | 2.3, 2.9, 2.5 | 4.1, 5.3, 4.1 |
| A pick there | 2.8, 3.8, 2.6 | 6.6, 9.7, 7.8 |
| A revert there | 1.2, 1.5, 1.1 | 1.3, 2.2, 1.3 |
| A consistent snapshot at a replica, on loopback | 0.2, 0.4, 0.2 | 2.7, 3.3, 3.0 |
| A global read lock and its end there | 0.3, 0.3, 0.4 | 15, 19, 16 |

Three pairs before these, at `6290ba6a`, were worse disturbed: their p99 was 278, 1,572 and 833 ms against 218, 835 and 229. By the quiet runs, the lag is unchanged and the biggest edits
take a fifth longer. Such a merge takes 1.6 times as long, and a pick almost three times. Snapshots and read locks now cost round trips to the leader.

Testers timed two more, on a busy machine. A merge across an `ALTER` that 49fb151c made takes 0.3 to 0.6 s for each million rows, where it took 0.01 s. A pick across 1,500 commits
of Dolt's takes 0.35 to 0.7 s, where it took 0.02 to 0.11 s.

## The fixes after 10173b19

[The headline's command](../docs/benchmark.md#real-edits) ran for 10173b19 and 271fc017 in turn, on a virtual machine with 32 cores. Its host grew busy in the fourth run, so only runs of like load compare.
No run had a wrong answer or a failed statement.

| In the order of the runs | 10173b19 | 271fc017 |
|---|---|---|
| Median lag, ms | 53, 53, 58 | 52, 59, 59 |
| p99, ms | 95, 83, 151 | 79, 146, 141 |
| CPU for a changeset at its origin, ms | 21, 21, 25 | 21, 27, 27 |
| Seconds for which the cores waited for the host | 0, 12, 57 | 0, 63, 82 |

At like load no difference shows. Only one run of the new code had a quiet host, so a cost of a few milliseconds would not have been seen.
