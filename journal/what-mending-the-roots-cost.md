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
