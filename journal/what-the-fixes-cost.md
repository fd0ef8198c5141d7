# What the fixes cost

`9cc68fa` and `66ed37d` were run in turn, three times each, on one virtual machine with 32 cores. Nothing was tuned afterwards. Each
command is `relaychain bench --system relaychain --json` with a `--dir` of its own, and the first run of each also prepared the data.

| | Flags | 9cc68fa | 66ed37d |
|---|---|---|---|
| Lag to the last of 240 replicas, median, ms | `--warmup 5s --changes 4/s --duration 50s` | 13, 11, 27 | 15, 38, 15 |
| The same, p99 of 200 samples | | 33, 20, 215 | 204, 159, 150 |
| Its queries, p99, ms | | 4, 3, 64 | 1,371; 117; 29 |
| Point queries a second and core | `--scenario reads --data 200MB --duration 12s --warmup 2s` | 21,433; 22,665; 23,410 | 16,722; 18,684; 16,373 |
| Ranges | | 14,331; 16,123; 16,749 | 11,712; 12,415; 11,207 |
| Lookups by an index | | 12,000; 13,926; 15,203 | 9,968; 11,075; 10,115 |
| Changes a second | `--scenario writes --data 200MB --backlog 20000` | 4,141; 7,706; 8,185 | 7,571; 5,340; 3,235 |
| Seconds for which its cores waited for the host's | | 177, 1, 436 | 383, 668, 463 |

No run had a violation, a refused read or a failure.

Reads per core were about a quarter lower in each of these runs, which later ones did not bear out. The host was contended in all three runs of the newer
program, and the older one's most contended run had as much lag, so these runs say nothing sure about lag or writes: a tail that is
several times longer is not ruled out.

## The last commits

The same was repeated twice, each time in turn with `9cc68fa`, without the writes. The second time the lag was measured for 35 s, and each
kind of read for 8 s.

| | 9cc68fa | 38d82e4 | 9cc68fa | 3db4254 |
|---|---|---|---|---|
| Lag, median, ms | | | 26, 12, 16 | 14, 12, 14 |
| Lag, p99, ms | 40, 19, 32 | 62, 17, 29 | 122, 19, 90 | 50, 25, 47 |
| Point queries a second and core | 22,036; 21,647; 22,630 | 22,924; 19,517; 21,477 | 18,656; 22,049; 17,137 | 20,618; 16,556; 17,726 |
| Ranges | 15,321; 15,686; 15,684 | 15,527; 14,326; 15,078 | 13,122; 15,126; 12,428 | 13,356; 11,558; 11,841 |
| Lookups by an index | 13,764; 13,525; 14,582 | 13,972; 12,171; 12,459 | 11,048; 13,878; 10,708 | 12,878; 9,670; 11,183 |
| Seconds for which its cores waited for the host's | | | 254, 2, 50 | 19, 4, 17 |

No run had a violation. The medians of the reads are from 1% higher to 10% lower, and the runs of one program differ by more than that.
No change of the lag can be seen.

## Joins and subqueries

66 statements of the kinds that a shop sends ran once each on 9cc68fa, 49d003f and MySQL 9.6. The tables had 20,000 customers, 100,000 orders,
200,000 items and 5,000 products, under `utf8mb4_0900_ai_ci`. They shared three cores on a busy machine, so only a factor of two or more
means anything. 49d003f gave MySQL's answer to all 65 that MySQL finished in 15 s. These are the large differences, in ms:

| Statement | MySQL | 9cc68fa | 49d003f |
|---|--:|--:|--:|
| All orders joined to their items, by the primary keys | 626 | 186 | 482 |
| All four tables joined and grouped | 1,430 | 913 | 2,163 |
| Each customer's latest order, by a left join of orders to later orders | 2,353 | 864 | 2,437 |
| One customer, left joined to a join in parentheses | 1 | 118 | 608 |
| The process's first `LIKE 'u1234%'` on an index; the next ones take 1 | 1 | 1 | 321 |
| All four tables joined, for one customer | 1 | 538 | 2 |
| 2,000 keys in a list, joined | 13 | 156 | 23 |
| A join on one of two equalities | 380 | 1,363, and wrong | 81 |
| A recursive walk of 20,000 rows | 79 | over 15,000 | 227 |
