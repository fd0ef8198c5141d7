# Table speed beside Dolt

`BenchmarkBesideDolt` gives one primary and a Dolt 2.3.0 server the same work over one connection: 200 MB of map data, new
for each run, with a commit for each write. It counts rows; the answers are checked by the tests, not here. Dolt was built against our
version of go-mysql-server. Three alternating rounds, with client and server on the same four cores of a machine whose other cores and disk were busy;
then three more with both on one core. Milliseconds. A ratio is Dolt's median over ours.

"Before" is 6606ed8, whose default `cache_size` was 32 MiB. "Now" is e00222e, with 16 MiB. Dolt keeps 256 MiB of nodes, which is nearly all of this data.

| Four cores | Before | Now | Dolt | Ratio before | Ratio now | One core, before | One core, now |
|---|---|---|---|---|---|---|---|
| load 655,360 places with an index | 2091, 2065, 2181 | 2029, 2035, 1845 | 11427, 9914, 10434 | 5.0 | **5.1** | 3.7 | 3.7 |
| load roads | 915, 1037, 851 | 1049, 725, 843 | 3856, 3499, 3638 | 4.0 | **4.3** | 3.2 | 3.1 |
| create an index | 864, 905, 858 | 840, 718, 715 | 1533, 1380, 1325 | 1.6 | **1.9** | 1.4 | 1.5 |
| copy into a spatial index | 1654, 1734, 1731 | 1823, 1344, 1385 | 5811, 5356, 5120 | 3.1 | **3.9** | 2.7 | 2.9 |
| update a tenth | 2608, 2592, 2537 | 1110, 914, 898 | 3301, 3459, 3161 | 1.3 | **3.6** | 1.3 | 2.7 |
| range of 1,000 | 0.91, 0.94, 0.97 | 1.03, 0.93, 0.88 | 1.50, 1.72, 1.22 | 1.6 | **1.6** | 1.7 | 1.8 |
| sum over 1,000 | 0.81, 0.78, 0.68 | 0.40, 0.36, 0.38 | 0.63, 0.57, 0.59 | 0.8 | **1.6** | 0.8 | 1.9 |
| index lookup | 0.19, 0.18, 0.17 | 0.17, 0.15, 0.17 | 0.39, 0.40, 0.33 | 2.1 | **2.3** | 2.3 | 2.9 |
| index range with a filter | 1.39, 1.53, 1.35 | 0.89, 0.77, 0.73 | 1.19, 1.24, 1.01 | 0.9 | **1.5** | 0.6 | 0.8 |
| join | 1.48, 1.37, 1.51 | 1.09, 0.97, 0.83 | 1.30, 1.32, 0.99 | 0.9 | **1.3** | 0.6 | 0.8 |
| bounding box | 0.47, 0.43, 0.45 | 0.59, 0.53, 0.51 | 2.02, 1.94, 1.93 | 4.3 | **3.6** | 5.0 | 4.8 |
| scan, comparing with constants | 167, 164, 163 | 50, 49, 46 | 238, 253, 243 | 1.5 | **5.0** | 1.4 | 1.8 |
| scan, comparing two columns | 232, 216, 228 | 73, 69, 60 | 148, 134, 134 | 0.6 | **1.9** | 0.6 | 0.7 |
| group a scan | 473, 452, 440 | 334, 301, 231 | 593, 578, 545 | 1.3 | **1.9** | 0.9 | 1.3 |
| window over 1,000 | 2.22, 2.16, 2.24 | 1.96, 1.76, 1.59 | 2.73, 3.13, 2.43 | 1.2 | **1.6** | 1.2 | 1.5 |
| insert 1,000 rows | 41, 41, 41 | 49, 45, 42 | 52, 60, 51 | 1.3 | **1.2** | 1.2 | 1.0 |

On four cores nothing is slower than Dolt, but only seven of the sixteen reach twice its speed. On one core three are slower.
The insert and the bounding box took a little longer than before; I did not find out how much of that is the smaller cache.
An earlier set of three rounds, on a busier machine, gave 1.1 for the join, 1.4 for the window and 1.0 for the insert.

With `cache_size = "256MiB"`, as much as Dolt has, the slowest rows are these (ratios, from three rounds of their own):

| | Four cores | One core |
|---|---|---|
| sum over 1,000 | 1.8 | 2.7 |
| index range with a filter | 2.0 | 1.1 |
| join | 1.5 | 1.0 |
| scan, comparing two columns | 3.2 | 1.2 |
| insert 1,000 rows | 1.2 | 1.1 |

## What the profiles said, and what was done

| Query | Where its time went | Change |
|---|---|---|
| any filtered scan | half in boxing the values of rows that the filter dropped | comparisons with a constant are tested on the stored field |
| update a tenth | 53% of the first two seconds in `id % 10 = 0`: the engine works out a decimal type for each row | conditions on integers are computed from the stored fields, and taken out of the engine's filter |
| scans, index ranges | loading leaves: a read, Snappy, an allocation and the cache's upkeep | the rest of a long span is cut into pieces by ordinal, read on spare cores in scratch memory |
| join | 39% in loading the 100 leaves, one after another | our own lookup join starts up to 256 searches at once |
| sum over 1,000 | 29% leaves, 21% parsing and planning, 11% boxing | aggregates of a short range take the direct path |
| large writes | one goroutine rewrites each tree | ranges of the edits are applied to the old tree on spare cores, and the results spliced |

Splicing needs no new algorithm. A tree's shape depends only on its entries, so the editor can copy one result up to a seam, go on
in the next, and move whole subtrees again as soon as their boundaries agree.

Work on spare cores is fork and join, with the caller working too (package `spare`). No goroutine outlives a round, so an iterator that is never
closed leaks nothing, and with one core, or all cores taken by such work, it is a plain loop. It shortens one query, and does nothing for a node's throughput.

Each fast path has a generated test against the plain way: `TestLongReadsAnswerAsPlainOnesDo`, `TestDirectTotalsAnswerAsTheEngineDoes` and
`TestSplicedEditsGiveTheSameTree`. The first fails, as it should, if either copy out of scratch memory is removed.

## Wrong guesses

- I expected spare cores to mend the sum over 1,000 too. It stayed at 0.6 ms. Another goroutine takes so long to wake on this machine that
  160 µs of work took 113 on four cores, and 640 took 376. Only leaving out the planner and the boxing helped.
- For the same reason, rounds that grow slowly lose. Starting a join's searches all at once gave 0.77 ms against 0.87 for 16 and then the
  rest. So it starts small only under a `LIMIT`.
- Cutting a write into 16 parts rather than 4 changed nothing: 47 to 58 ms against 45 to 57.
- Splicing was meant for the insert, and did not shorten it. Its 1,000 random index keys rewrite just over 4 MiB of leaves,
  which moves the stage to disk while the other parts wait for its lock; admitting a big stage then takes about 14 ms more. With a limit of 16 MiB
  the statement took 38 and 40 ms against 53 and 51.
- The first test on stored fields changed nothing for plain scans, since it did not find the table under the engine's wrapper. A test counts allocations.

## What stands in the way

A row whose leaf is not cached costs 3 to 5 µs for the read and Snappy, which Dolt does not pay while the data fits its cache. That is
the gap on one core, and the price of a small replica. Parsing and planning a join take about 0.25 ms, in the same code as Dolt's.
Not tried: a cache of plans, which the engine binds to a transaction's tables and to the statement's literals.
