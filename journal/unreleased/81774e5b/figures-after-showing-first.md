# Figures after showing first

All are from an idle machine with 32 cores, in three runs that alternate with `db34dfc`. The first two tables are of `ca1d868f`. In its second and third run the host
kept the cores waiting for 37 and 41 s, and in the third of `db34dfc` for 68 s. "Before" is from [the last such figures](../../figures-after-datagrams-and-patches.md).

## Real edits

These are 600 changesets and 43 merges in 40 s, to twelve replicas over links of 80 ms with 1% loss. PostgreSQL cascades down the listed tree, with BBR and with no queries or merges.

| From the first statement to the last replica | Now | `db34dfc` | PostgreSQL 18 |
|---|---|---|---|
| Median, ms | 53, 56, 54 | 276, 297, 346 | 758, 831, 986 |
| **p99, ms** | **115, 150, 116** | 1,385; 982; 1,284 | 3,160; 4,420; 6,644 |
| p99 from `COMMIT`, ms | 98, 124, 96 | 1,358; 952; 1,227 | 3,160; 4,415; 6,644 |
| The worst, ms | 239, 371, 317 | 1,669; 1,521; 1,627 | 3,377; 4,522; 6,922 |
| kB that a replica receives for each, of 2.2 kB of content | 9, 10, 9 | 58, 56, 56 | |

The p99 fell from about 290 ms to 115, and the target is 90. These are the stages of the first run, as median / p99 or worst, in ms:

| Rows | Samples | Before `COMMIT` | Then until confirmed | From `COMMIT` until readable |
|---|--:|---|---|---|
| 1 | 124 | 1.3 / 5 | 3.7 / 9 | 47 / 54 |
| up to 10 | 181 | 1.8 / 9 | 4.4 / 8 | 48 / 62 |
| up to 100 | 199 | 3.7 / 11 | 5.7 / 12 | 51 / 62 |
| up to 1,000 | 82 | 7.2 / 15 | 8.7 / 22 | 56 / 88 |
| up to 10,000 | 14 | 17 / 61 | 19 / 111 | 74 / 178 |
| A merge | 43 | | 15 / 50 | 57 / 113 |

What is left above the link's 41 ms is mostly at the origin: the statements, the trees and the packing, one after another.

## In the machines

Three voters, a relay and a replica are on loopback, with a million rows and an index. A cost is our median time over PostgreSQL 18's, which took turns with us job by job. `db34dfc` did not run these.

| | Now | Cost | Cost before | Target |
|---|---|---|--:|--:|
| One row, ms | 2.6, 3.1, 5.9 | 1.7, 1.6, 1.4 | 2.1 | 1.0 |
| 200 scattered rows, ms | 19, 25, 33 | 2.4, 2.8, 2.0 | 6.9 | 0.7 |
| 1,000 by `UPDATE`, ms | 44, 50, 64 | 1.7, 1.8, 1.5 | 5.2 | 0.5 |
| The same, until all are read back, ms | 61, 74, 92 | 1.9, 2.0, 1.8 | | 0.6 |
| 1,000 by upsert, ms | 43, 47, 53 | 1.3, 1.1, 1.2 | 4.0 | 0.5 |
| 1,000 statements, ms | 186, 213, 242 | 0.9, 0.9, 1.0 | 1.5 | 0.7 |
| Commits a second from 32 writers | 5,241; 4,428; 4,512 | 3.1, 3.4, 2.1 | 3.6 | 2.0 |
| A replica's CPU for 1,000 rows, ms | 80, 91, 99 | 9.7, 8.0, 7.2 | 13 | 6 |

Each of these targets is still missed.

## Inserts of random rows

These are of `6aadbad3`, on the same links. The mix has log-normal sizes with a p99 of 400 kB, and each run draws its own, so the limits differ.

| p99, ms | Samples | Now | Its limit | Target | `db34dfc` |
|---|--:|---|---|---|---|
| The mix at 50 a second | 800 | 220, 209, 199 | 161, 208, 165 | 1.5 times the limit | 633, 945, 925 |
| At 200 a second | 2,000 | 560; 1,096; 930 | 218, 314, 233 | twice | 5,796; 2,785; 3,073 |
| 1 MB from `COMMIT`, on one link | 120 | 173, 175, 177 | 122 | 155 | 591, 680, 601 |

Only the first row meets its target, and partly by its high limits: other runs of nearly the same program gave 1.8 to 2.0 times.

## 240 replicas on one machine

These are of `33b14230`, on loopback, with 100 MB and 2,000 branches. No run had a wrong answer or a refused read.

| | Now | `db34dfc` |
|---|---|---|
| Small changes beside 50,000 queries a second: p99, ms | 30, 31, 53 | 29, 25, 32 |
| The largest replica meanwhile, MB | 43, 45, 45 | 42, 42, 41 |
| 61 changesets at three a second: median, ms | 28, 29, 32 | 42, 40, 38 |
| The worst of them | 405, 395, 500 | 1,012; 1,111; 845 |

The p99 of small changes was worse in each pair, by much only in the third, in which the generator itself ran up to 30 ms late. The worst changeset
is 240 processes that rebuild the same chunks on 32 cores. The [collapse behind the packet forwarder](../../the-wires-share-of-the-tail.md#the-other-rows)
does not appear here, but neither do its commits of 700 kB or its capped links, so it remains unexplained.
