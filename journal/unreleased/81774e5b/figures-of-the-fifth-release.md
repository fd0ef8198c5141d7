# Figures of the fifth release

These are of `f51b3a31`, on idle machines with 32 cores. A cell has its runs in order, and no run is left out. The links have a round
trip of 80 ms and 100 Mbit/s, and lose 1%. Only the first table alternated with `db34dfc`.

## Real edits

These are 600 changesets and 43 merges in 40 s, to twelve replicas. No run had a violation or a failed statement.

| From the first statement, ms | Now | `db34dfc` | PostgreSQL 18 | Target |
|---|---|---|---|---|
| Median | 55, 55, 55 | 363, 310, 331 | 706; 614; 1,897 | |
| **p99** | **99, 98, 110** | 2,613; 1,165; 1,656 | 3,856; 6,570; 5,071 | 90: missed |
| p99 from `COMMIT` | 85, 87, 89 | 2,605; 1,150; 1,631 | 3,852; 6,554; 5,067 | 65: missed |
| p99 until read back | 123, 133, 137 | 2,613; 1,239; 1,660 | 3,856; 6,570; 5,071 | |
| The worst | 210, 187, 192 | 3,185; 1,673; 2,341 | 4,231; 6,930; 5,480 | |
| kB that a replica receives for each, of 2.2 kB of content | 9.0, 9.1, 9.7 | | | 6.6: missed |

[Before](figures-after-showing-first.md), the p99 was 115, 150 and 116. Commits of over 1,000 rows are now readable 69 to 74 ms after
`COMMIT` at the median, and 130 to 146 ms at worst.

## By rate: the cliff is still there

| Changesets a second | Samples | Median, ms | p99, ms |
|--:|--:|---|---|
| 1 | 27 | 58, 56, 53 | 105, 83, 82 |
| 15 (the runs above, with queries) | 643 | 55, 55, 55 | 99, 98, 110 |
| 100 | 1,075 | 67, 60, 63 | 277, 168, 160 |
| 350 | 2,993 | 7,430; 4,061 | 15,483; 13,984 |

The target was a smooth curve up to 350 a second, and is missed: 8 s of that rate leave a backlog that lasts longer than the run. All 21 nodes
and the generator share the cores, and these runs do not tell whether the cores, a link or the origin gave out. There was no time for a third run.
During the first run of 100 and 350, the host kept the cores waiting for 40 s.

## By size

| Rows, up to | Samples | Limit | Median from `COMMIT`, ms | p99 |
|--:|--:|--:|---|---|
| 1 | 301 | 40 | 47, 48, 48 | 80, 88, 86 |
| 10 | 378 | 40 | 47, 48, 48 | 74, 76, 82 |
| 100 | 161 | 40 | 49, 49, 50 | 87, 92, 96 |
| 1,000 | 45 | 40 | 59, 57, 59 | 109, 83, 92 |
| 10,000 | 11 | 43 | 76, 79, 78 | 367, 273, 348 |
| 100,000 | 3 | 414 | 477, 545, 607 | 1,088; 810; 788 |
| 1,000,000 | 1 | 2,485 | 3,734; 3,877; 3,856 | |

## Inserts of random rows

BBR was allowed in these runs. The last row ran beside the cluster that took one changeset a second.

| p99, ms | Samples | Now | Its limit | Target |
|---|--:|---|---|---|
| The mix at 50 a second | 800 | 279, 228, 219 | 160, 147, 180 | 1.5 times the limit: missed in two (1.75, 1.55, 1.21) |
| At 200 a second | 2,000 | 914; 1,133; 828 | 330, 407, 264 | twice: missed (2.8, 2.8, 3.1) |
| 1 MB from `COMMIT`, on one link | 100 | 168, 154.6, 157 | 122 | 155: missed in two |

The mix did not gain. At 50 a second it had 220, 209 and 199 ms before, on another machine and with other draws.

## In the machines

Three voters, a relay and a replica are on loopback, with a million rows and an index. A cost is our median time over PostgreSQL's,
which took turns with us job by job.

| | Now | PostgreSQL 18 | Cost | Target |
|---|---|---|---|---|
| One row, ms | 3.3, 2.9, 3.1 | 2.0, 1.7, 1.9 | 1.69, 1.74, 1.60 | 1.0: missed |
| 200 scattered rows | 14, 13, 16 | 11, 10, 11 | 1.25, 1.37, 1.38 | 0.7: missed |
| 1,000 by `UPDATE` | 29, 27, 30 | 37, 40, 39 | 0.77, 0.68, 0.77 | 0.5: missed |
| The same, until all are read back | 51, 49, 49 | 48, 50, 49 | 1.07, 0.97, 0.99 | 0.6: missed |
| 1,000 by upsert | 27, 29, 27 | 53, 57, 48 | 0.50, 0.51, 0.56 | 0.5: just missed |
| 1,000 statements | 190, 222, 215 | 228, 235, 232 | 0.83, 0.94, 0.93 | 0.7: missed |
| Commits a second from 32 writers | 4,981; 4,566; 4,337 | 14,845; 11,656; 12,939 | 3.0, 2.6, 3.0 | 2.0: missed |
| A replica's CPU for 1,000 rows, ms | 100, 127, 108 | 11, 12, 11 | 8.8, 10.4, 10.1 | 6: missed |

PostgreSQL's `UPDATE` took 26 to 29 ms in most earlier runs, which would make that cost about 1.0. A replica's CPU was 80 to 99 ms before, and has risen.

## Targets that these runs did not measure

These are of slightly earlier commits. All but the 240 replicas are one or two runs, and those with † are rough, from busy cores.

| | Figure | Target |
|---|---|---|
| The mix at one a second; with loss in bursts: p99 | 156; 158 ms | 100; 150: missed |
| One row on one link: p99 | 45.5 ms | 47: met |
| 100 kB on one link: p99 | 65.4, 66.2 ms | 65: missed |
| 50 MB | 4.9 s | 5: met |
| One row; 100 kB; 1 MB to [240 replicas](real-machines-and-small-packets.md): p99 | 87 to 94; 239 to 243; 456 to 1,055 ms | 65; 100; 200: missed |
| 200 scattered deletes, in a test of the patch | under 2 kB a tree | 20 kB: met |
| 300 MB by `INSERT`; by `LOAD DATA` | 10.7; 2.6 s | 9.4; 2.05: missed |
| Merging a branch that is 30,000 commits old † | 4 ms | 10: met, but a million were not run |
| Merges a second at the leader; over three voters † | 616; 285 | 300: met; missed |
| 600 reverts † | 0.1 s | 0.2: met |
| Voters in three regions: a write at the leader; alone at another voter † | 83; 166 ms | 90; 170: met |
| A transaction at another voter, or a write there beside others † | 247 ms | 170: missed |
| 400 kB at the leader † | 114 ms | 150: met |
| Updates of a hot row; merges, a second † | 116; 91 | 50: met |
| Another row meanwhile † | 87 ms | 100: met |

## Older programs under today's generator

These are rough: one run each on two cores, as median / p99 in ms from `COMMIT`. The sizes had two relays and two replicas, and `09a3fda` had BBR for them.
The last row had all 21 nodes on the two cores, and Reno. Today's program was the slower of the last two there, which was not repeated on idle cores.

| Rows, up to | `09a3fda` | `db34dfc` | Now |
|---|---|---|---|
| 1 | 2,912 / 15,131 | 110 / 1,001 | 50 / 280 |
| 10 | 2,882 / 16,540 | 111 / 1,196 | 50 / 253 |
| 100 | 2,988 / 13,558 | 117 / 1,005 | 52 / 262 |
| 1,000 | 2,906 / 16,589 | 398 / 2,581 | 63 / 400 |
| 10,000 | 4,268 / 12,223 | 810 / 2,150 | 105 / 628 |
| 100,000 | 8,479 / 9,445 | 2,380 / 2,976 | 847 / 1,490 |
| 1,000,000 | 21,512 | 8,143 | 4,887 |
| Only single rows, 15 a second | 655 / 2,003 | 51 / 89 | 59 / 111 |
