# Figures after datagrams, patches and recipes

All are from an idle machine with 32 cores, in three runs that alternate with `db34dfc`. The host took more CPU from four of the new
build's six runs (12 to 25 s of waiting) than from any of the old one's (under 2 s).

## Real edits

[Performance](../docs/performance.md) has the totals. The target is a p99 of 90 ms, and it is missed three times over. These are the stages of the
second run, at `7eb66545`, as median / worst or p99 in ms:

| Rows | Samples | Before `COMMIT` | Then until confirmed | From `COMMIT` until readable |
|---|--:|---|---|---|
| 1 | 124 | 1.7 / 11 | 4.7 / 16 | 50 / 137 |
| up to 10 | 181 | 2.6 / 26 | 6.4 / 27 | 53 / 161 |
| up to 100 | 199 | 5.2 / 28 | 9.6 / 21 | 64 / 150 |
| up to 1,000 | 82 | 11 / 31 | 19 / 36 | 87 / 158 |
| up to 10,000 | 14 | 40 / 165 | 40 / 213 | 155 / 321 |
| A merge | 43 | | 23 / 336 | 97 / 535 |

A merge pays again for all that its branch gathered, so merges now head the tail. One row's p99 is nearly three times its
median, which has not been traced. I suspect that it waits behind the unpacking of a big patch.

## Inserts of random rows

The sizes are log-normal, with a p99 of 400 kB, on the same tree and links. This and the next table are of `812bc831`.

| p99, ms | Now | Its limit | `db34dfc` |
|---|---|---|---|
| 50 a second | 247, 241, 279 | 116, 120, 138 | 1,778; 902; 1,087 |
| 200 a second | 1,459; 672; 731 | 217, 221, 201 | 3,226; 6,260; 3,166 |

## In the machines

Three voters, a relay and a replica are on loopback, with a million rows and an index. A cost is our median time over PostgreSQL 18's in the same run.

| | Now | Cost | Cost of `db34dfc` | Target |
|---|---|---|---|--:|
| One row, ms | 3.5, 3.8, 3.7 | 2.1, 2.0, 2.4 | 2.0, 1.8, 2.1 | 1.0 |
| 200 scattered rows, ms | 63, 74, 67 | 6.9, 6.7, 7.0 | 17, 14, 17 | 0.7 |
| 1,000 by `UPDATE`, ms | 168, 194, 173 | 5.2, 4.8, 5.2 | 8.0, 6.7, 6.5 | 0.5 |
| 1,000 by upsert, ms | 172, 198, 194 | 4.2, 4.0, 3.9 | 5.7, 5.4, 5.0 | 0.5 |
| 1,000 statements, ms | 329, 360, 362 | 1.5, 1.6, 1.4 | 2.5, 2.3, 2.5 | 0.7 |
| Commits a second from 32 writers | 4,355; 4,121; 3,911 | 3.6, 3.8, 3.6 | 3.7, 3.8, 4.2 | 2.0 |
| A replica's CPU for 1,000 rows, ms | 143, 145, 153 | 13, 14, 13 | 23, 21, 17 | 6 |

One row is about a tenth slower, and commits a second are the same. The gains that those showed on three to five busy cores do not appear on 32 idle
ones, so there the limit is probably one serial stage and not CPU. Scattered rows cost more than the 3.1 of the unreleased work.
Every hop still rebuilds and hashes all their chunks before it shows them, one hop after another.
