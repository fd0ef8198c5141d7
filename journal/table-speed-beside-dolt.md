# Table speed beside Dolt

`BenchmarkBesideDolt` gives one primary and a Dolt 2.3.0 server the same work over one connection: 200 MB of map data, new
for each run, with a commit for each write. It counts rows; the answers are checked by the tests, not here. Three alternating
rounds on 32 cores with a load average of 80 to 370, so these are rough. Milliseconds; the ratio is of the medians, for the
default cache.

| | `cache_size` 32 MiB | 256 MiB | Dolt | Ratio |
|---|---|---|---|---|
| load 655,360 places with an index | 3740, 3896, 4706 | 3737, 3805, 4236 | 24346, 23067, 24743 | 6.2 |
| load roads | 1566, 1849, 2711 | 1631, 1767, 2550 | 8024, 7483, 7880 | 4.3 |
| create an index | 1541, 1386, 2330 | 1457, 1502, 2083 | 2489, 3471, 3207 | 2.1 |
| copy into a spatial index | 3557, 3294, 3983 | 2998, 3108, 3493 | 12084, 13431, 12761 | 3.6 |
| update a tenth | 5138, 4988, 6010 | 4631, 4489, 6581 | 6537, 7582, 7516 | 1.5 |
| insert 1,000 rows | 83, 90, 87 | 91, 94, 244 | 110, 107, 159 | 1.3 |
| range of 1,000 | 2.24, 2.31, 2.68 | 2.15, 2.32, 2.41 | 4.18, 5.27, 4.75 | 2.1 |
| index lookup | 0.56, 0.27, 0.28 | 0.47, 0.36, 0.30 | 1.14, 1.26, 1.56 | 4.5 |
| bounding box | 1.75, 1.26, 1.63 | 1.56, 1.37, 1.36 | 5.11, 5.14, 5.50 | 3.2 |
| scan, comparing with constants | 325, 342, 343 | 265, 254, 228 | 544, 616, 538 | 1.6 |
| index range with a filter | 4.15, 3.81, 4.12 | 3.46, 3.19, 3.30 | 3.92, 4.02, 4.26 | 1.0 |
| join | 4.09, 3.72, 4.01 | 3.34, 3.36, 3.51 | 3.90, 4.05, 4.22 | 1.0 |
| sum over 1,000 | 2.24, 1.84, 2.10 | 2.02, 1.87, 1.99 | 1.71, 1.72, 2.06 | 0.8 |
| scan, comparing two columns | 436, 448, 418 | 405, 326, 265 | 335, 298, 289 | 0.7 |

In an earlier round Dolt's range of 1,000 took 3.4 ms, a ratio of only 1.4.

## The gap that was closed

Scans were the worst: 787 ms against Dolt's 604 with constants. About half of that was boxing the values of rows that the filter
then dropped. Comparisons of an integer or `VARCHAR` column with a constant are now tested on the stored field first. The first
version changed nothing for plain scans, since it did not find the table under the engine's wrapper; a test now counts allocations.

## What stands in the way

The last four rows run in the same engine as Dolt's, with the same planning and the same boxed rows. Under that, our cost is
leaves that are not cached: in a profile of these queries, 42% of the time went to loading nodes (the store's read, Snappy, and
the cache's own upkeep). A larger cache wins back a part. Not tried: keeping scans out of the cache, reading leaves ahead on other
cores, and aggregates on the direct path.
