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
