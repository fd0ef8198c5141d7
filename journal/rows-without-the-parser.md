# Rows without the parser

*This describes [work that was never released](unreleased/README.md). Its scanner lives on in
[recipes for writes](recipes-for-writes.md). Its encoder on all cores, its tests and its scenarios do not.*

**Problem.** The p99 change of the mix is one `INSERT` of 1,600 rows with 400 kB. It took 16 ms in the SQL layers, with 78,000
allocations, against a budget of about 20 ms for all machines. 300 MB by `INSERT` took 20 s, on one core. And the
parallel encoder of `LOAD DATA` was off for any table with text: `LOCAL` implies `IGNORE`, for which a correction wraps
each text column in the plan, and the encoder knew only bare columns. Shapes and foreign keys turned it off too.

## The options

| Option | Judgement |
|---|---|
| A whole second `INSERT`, with its own names, rights, defaults and errors | Not built. It would save the 0.2 ms that one row costs, and each later correction would have to be made twice |
| **The engine plans the first row, and a scanner reads the others** | Chosen. All that is not a value is still decided in one place |
| Hand each odd row to the engine, as `LOAD DATA` does with duplicates | Not for values. The engine counts rows for its messages, and evaluates the whole list before it inserts one |
| **Convert all rows first, and at any error or warning parse the whole statement after all** | Chosen. Nothing has been written or drawn by then, so errors and warnings are the old ones by construction. Such a statement pays twice |

Both kinds of import now share one path. Pages of rows are converted and encoded on all cores, each on a stand-in for the
session. The statement's goroutine checks keys and parents, and gives the engine only the first row, duplicates and
orphans. The engine shows checks and generated columns a value *before* it converts it, so for such a table an `INSERT`
skips only the parser and the planner.

`TestLiteralRowsGoInAsPlannedOnesDo` compares both ways on generated tables and statements: results, errors, warnings,
`LAST_INSERT_ID()` and the hash of all that is stored. 1,500 seeds with 8,856 statements show no difference, nor do 900
more since `DEFAULT` and `NOW()` were added. It found two faults of mine, and three of the general way: a panic under
`IGNORE` for binary columns, `NOW()` with six zeros in a text, and that a shape written to a `VARCHAR` is not measured.
The last is still there. `TestAnOrdinaryTableTakesTheQuickestWay` counts the rows that were encoded ahead.

## What each change gained

`go test ./internal/sql/engine -run '^$' -bench Import`, six cores, ms, with the commit into a store in memory:

| Rows of 250 bytes | 1 | 2 | 10 | 100 | 1,600 | 10,000 | 100,000 |
|---|---|---|---|---|---|---|---|
| Planned | 0.22 | 0.25 | 0.67 | 1.3 | 16.3 | 94 | 747 |
| Scanned | the same | 0.20 | 0.29 | 0.95 | 4.9 | 18 | 143 |

50,000 rows with text, JSON, a line, an index and a foreign key took 2,860 ms planned, 250 scanned and 115 loaded.

The rest are single runs on a machine with other work, so they show only the size of a gain.

| Change | Gain |
|---|---|
| The scanner and the shared encoder | the statements of 300 MB: from 16 s to 3.8 |
| Long runs of edits are not merged after each statement, a packet does not grow by doubling, UTF-8 is not scanned for latin1 | from 3.8 s to 2.5; merging alone had been 0.84 |
| A bulk edit leaves the node cache alone. Each of its 60 editors had cached its first 1,024 nodes, and so all of them | the origin's memory: from 1.4 GB to 0.65 |
| No copy of the statement or of its bytes, and encoded pages in memory that is used again | 3.2 MB allocated for 1,600 rows became 1.7. **The benchmark's time hardly moved** (5.1 to 4.9 ms). I had expected more, as on an idle node half of the conversion was in the allocator |
| A function that only reads bytes does not copy them, nor does a long read copy them twice | `SUM(CRC32(shape))` over 1,600 rows: from 3.0 ms and 2.1 MB to 2.1 ms and 0.8 MB |

## Results

3 voters, a relay and a replica on one machine with AMD EPYC cores, three alternating rounds, in seconds from the first
statement until the replica is whole. No answer was wrong. In the second and third rounds of the new build the machine
waited for its host (27 and 96 core-seconds), which the runs marked * probably show.

```sh
taskset -c 0-5 relaychain-check bench --scenario insert --import 300MB --system relaychain --binary PROGRAM \
  --relays 1 --replicas 1 --data 4MB --branches 10 --edited-branches 10 --warmup 0s --duration 300ms --queries 0
```

| Scenario | 9cc68fa | 8733867 | Of that, before `COMMIT` | PostgreSQL 15 |
|---|---|---|---|---|
| `insert`, 300 MB | 19.7, 15.4, 25.0 | 5.1, 4.8, 4.9 | 2.4, 2.4, 2.6 | 16.5, 15.6, 14.8 |
| `load-data`, 300 MB | 4.5, 4.1, 4.9 | 3.6, 3.7, 3.5 | 1.1, 1.2, 1.1 | 5.0, 6.2, 8.4 |
| The same on 32 cores | 4.2, 3.9, 4.7 | 2.3, 2.9, 7.0* | 1.0, 1.0, 2.4* | 4.4, 4.9, 4.8 |
| `insert-rich`, 50 MB | 6.2, 5.4, 6.1 | 1.3, 1.3, 1.6 | 0.7, 0.7, 0.9 | 3.1, 3.2, 3.2 |
| `load-data-rich`, 100 MB | 6.5, 5.7, 6.6 | 1.5, 1.7, 1.5 | 0.7, 0.8, 0.7 | 3.7, 4.0, 4.1 |

PostgreSQL stores the line as a `PATH`, and its standbys run without `fsync`.

| The cost, for `load-data` | 9cc68fa | 8733867 |
|---|---|---|
| Memory of the origin, MB | 474, 485, 446 | 513, 525, 501 |
| Of the replica | 88, 80, 90 | 90, 91, 120 |
| Query p99 meanwhile, ms, with `--queries 2000 --duration 9s`; 1.4 otherwise | 61, 47, 43 | 42, 657*, 62 |

All five nodes share six cores that the import fills, so that p99 is no better than before.

An `INSERT` of 400 kB on one primary was confirmed in a median of 10.7, 30.8* and 14.6 ms, against 28.1, 25.8 and 24.0.
That includes the other changes of these days.

## The distance left

**`INSERT` meets its target** of a third, with 0.25. **`LOAD DATA` of the plain table misses its target** of half of
PostgreSQL's time: it takes 0.58 by the medians, and 0.73 in the quietest round. The rich table takes 0.38.

The load uses about 15 core-seconds, so six cores cannot do it in under 2.5 s. The roofline, for disk and hash, is 0.75.

| Stage | Core-seconds for 300 MB |
|---|---|
| TLS and splitting lines | 0.6 |
| Converting and encoding | 1.0 |
| Keys, index entries and the batch of edits, on one goroutine | 0.6 |
| Trees, hashes, compression and the stage's file | 1.7 |
| Collecting garbage | 0.7 |
| Packing and sending at the origin | 2.6 |
| Each of four other nodes | 1.9 |

The first three lines, which are this design's, are a seventh. Two thirds of the wall time follow `COMMIT`. On more cores
the next step is to ship finished leaves while the file is still being read.

| 1,600 rows on an idle node | ms on the statement's goroutine | Roofline |
|---|---|---|
| Reading the packet | 0.35 | 0.15 |
| Scanning, and parsing the first row | 0.7 | 0.1 |
| Planning, converting and encoding | 1.5 | 0.3 |
| Inserting | 1.0 | 0.1 |
| The tree | 1.4 | 0.2 |

That profile is from before the copies were removed. Not built: pages that come as sorted runs, which the writer adopts
whole. It would remove most of the inserting, about 0.8 ms here and 3% of a load, but needs a second way through the
writer's checks. Nor are the leaves of scattered keys read ahead on the pages' goroutines.
