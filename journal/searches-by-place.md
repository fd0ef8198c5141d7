# Searches by place: joins, the nearest rows, and the cost of a box

## The problem

Only a relation with a constant shape used a spatial index. On a million roads, a join with ten districts took 26 s. And a
plain box, which is what map clients mostly ask, took nine times as long as in PostGIS.

**All figures are rough, and those of 81774e5b,** the unreleased tree in which this was built: one client, two cores of a busy machine, runs of one to three seconds that differed by up to a
half. The table has a million generated lines of five vertices, about 300 m long, spread evenly over 10 by 10 degrees in
SRID 4326. Their keys say nothing of their places, which is our worst case. A box is 0.1 degrees wide and has 104 of them.
`cache_size` is 1 GiB, which holds the table.

The sieve that this page describes has since given way to [boxes](boxes.md).

## One kind of search

A condition becomes an expression whose value is an area, a list of boxes (`spatial.Search`). A relation gives the other
shape's box, a bound on a distance gives that box grown, and an `OR` the boxes of all arms. The index only proposes rows,
and the whole condition is tested on each. An argument that is unfit gives "everywhere", so the error is the scan's.

| Question | Chosen | Not built |
|---|---|---|
| How a join searches | The area is the key of an ordinary lookup. So outer joins, `UPDATE`, parallel probes and prefetching came for nothing | A node of its own, which the engine's rules for writes would not know |
| `OR` | One pass over the index with all boxes | A search for each arm, which must then drop repeated rows, also of tables without a key |
| The nearest rows | Search within a radius that grows until it holds enough rows, and leave the sort in place. Ties and further keys need no thought | Best first through the cells. Those are cut from the bits of a float, and a lower bound for each on an ellipsoid is a second geometry to get right |
| `EXISTS` from the indexed side | List the subquery's areas while planning, as its keys already were | Turning it into a join, [which went wrong before](subqueries-as-statements.md) |

A spatial index used to win over any other but a unique one. With distances that would have made `id BETWEEN 5 AND 9 AND
ST_Distance(...) < 1e7` read the whole table, so the planner now counts both.

## Where a box spent its time

Not in planning, nor in the cover of cells. The profile had 63% in fetching rows, 23% in decoding and testing them, and 7%
in the index. Dolt files a shape under the smallest aligned cell that holds it, and the entry has no box. A short road across
the 48th parallel lies in a cell of many degrees, so every search in the region fetches it. By estimate that is over a
thousand rows for 104 answers.

| Option | |
|---|---|
| Put the box in the entry, or use several cells | The right index, but not Dolt's. Not built |
| Remember boxes for each version of a table | Each commit and each of 40,000 branches would start afresh. Not built |
| Remember them by the index's leaf | Wrong: a shape can move within its cell, and the leaf stays the same |
| **By the leaf, with the address of the subtree of rows in which each was read** | A box holds in any version that has that subtree. An edit outdates one part of the table, of at most 1,024 |

That is `table.sieve`. At first it saw all cells, and a third of the time went on learning rows that were answers anyway. Now
it leaves out the cells that are small beside the box.

## What each step gained

| Milliseconds | Before | Areas | The sieve | Only large cells, and two savings (below) | PostGIS 3.6 |
|---|---|---|---|---|---|
| A box, as GDAL asks | 6.0 | 5.9 | 1.6 to 2.0 | 1.1 to 2.0 | 0.66 |
| The same, prepared | 5.7 | 6.2 | 2.9 | 1.3 to 2.3 | 0.50 |
| With `ST_AsBinary` | 7.6 | 7.4 | 3.8 | 1.8 to 2.4; direct 1.2 to 2.0 | 0.61 |
| `ST_Intersects` with `ST_AsGeoJSON` | 9.4 | 9.1 | 3.4 to 4.2 | 2.2; direct 2.1 | 0.75 |
| A box, after each commit of ten scattered rows | 8.0 | 6.6 | 4.3 | 3.3 to 4.1 | |
| A box, with a cache of 64 MiB | 8.4 | | | 4.6 | |
| `OR` of two boxes | 1,270 | 13 | 4.9 | 2.9 to 4.2 | |
| `OR` of 50 | | | | 98 | |
| A join with ten boxes | 26,400 | 78 | 21 | 14 to 17 | |
| A correlated count for ten boxes | 22,200 | 77 | 15 | 10 to 14 | |
| `EXISTS` over ten boxes | | | | 35 | |
| A box from a subquery | 2,530 | 9.6 | 3.5 | 1.9 to 3.0 | |
| Within 2 km | a scan | 105 | 2.3 | 1.3 to 1.9 | |
| The nearest ten | a scan | 388 | 5.7 | 3.7 to 5.6 | |

"Direct" is after those functions were added to [the direct path](direct-lookups.md); planning had been a fifth of that
profile. The two savings are that a function keeps a shape which it is given again, and that a distance skips an edge which
clearly leads away. They were not timed alone, and a plain box uses neither.

## Closing in on PostGIS

A box then still took twice PostGIS's time. Parsing and planning were a few per cent, as text or prepared. The rest waited for memory,
one miss after another: five at each level of the tree for each row, and a pointer and a map for each entry that the sieve passed.

| Step | What it does |
|---|---|
| Together | 32 rows are found at once, a step at a time, so that their misses overlap (`Tree.FindCached`). The sieve keeps 40 bytes an entry side by side, passes a run without reading its keys, and learns from the row that was fetched anyway. These were not timed apart |
| Skip on | The cursor climbs only as far as it must, and sends for a leaf's keys at once. Without that last part the times were within the noise |
| Stream | The direct path gave up after 4,096 rows, and the planner began again. Now it streams. Points, lines and polygons go out as they are stored |

**Rough again:** one client in Go, two cores of a machine with a load of 50 to 80, the same million roads in both systems, and 1 GiB of cache
each. All servers ran side by side and took each case in turn. A warm figure is the median of seven means, over new random boxes. Between runs the
times differed by up to twice, so compare only within a run. The last column is of a later one.

| Milliseconds | Before | Together | Skip on | Stream | PostGIS | Stream / PostGIS | Again |
|---|--:|--:|--:|--:|--:|--:|--:|
| 104 rows, as text | 2.35 | 1.68 | 1.35 | 1.15 | 1.18 | 0.97 | 0.93 |
| Prepared | 2.29 | 1.76 | 1.59 | 1.43 | 1.13 | 1.26 | 1.29 |
| With `ST_AsBinary` | 2.22 | 1.90 | 1.69 | 1.42 | 1.20 | 1.18 | 1.15 |
| `ST_Intersects` | 2.25 | 1.93 | 1.71 | 1.47 | 1.42 | 1.03 | 0.99 |
| That with `ST_AsGeoJSON` | 3.15 | 2.50 | 2.02 | 1.88 | 1.65 | 1.14 | 1.51 |
| 1.4 rows | 0.54 | 0.51 | 0.45 | 0.50 | 0.39 | 1.28 | 1.11 |
| The same, prepared | 0.76 | 0.50 | 0.52 | 0.53 | 0.36 | 1.47 | 1.03 |
| About 900 rows | 9.4 | 7.2 | 6.6 | 4.8 | 6.3 | 0.76 | 0.92 |
| 10,000 rows | 88 | 63 | 53 | 34 | 46 | 0.73 | 0.89 |
| 104 rows, the first 300 searches after a start | 5.6 | 5.1 | 4.1 | 3.6 | 3.1 | 1.18 | 1.61 |
| The next 2,000 | 2.81 | 2.06 | 1.84 | 1.74 | 1.59 | 1.10 | 0.87 |
| After each commit of ten scattered rows | 2.80 | 1.91 | 1.59 | 1.86 | 0.63 | 2.96 | 2.43 |
| With 64 MiB of cache each | | | | | | | 3.6 |

## What is left

The target was PostGIS's time. **It is met for a box of a hundred rows or more as text, missed by up to a half for the other warm forms, and missed
by 2.4 to 3.6 times right after a commit or with a small cache.** After a commit the sieve learns a part of the table again, and on two cores the
search probably also competes with that commit's remaining work. The small cache was not profiled.

| The server's time for a warm box of 104 rows | Share |
|---|--:|
| Finding the rows | 32% |
| Passing entries that the sieve knows | 15% |
| Skipping to the next cell | 14% |
| The rest of the index: cells and steps | 7% |
| Gathering, and learning | 4% |
| Decoding and the exact test | 9% |
| Opening the commit, with a primary's read barrier | 7% |
| The socket | 5% |
| Parsing, encoding and all else | 7% |

The roofline is what the answers need: the rows, their test, the barrier and the socket, or about 60% of this. The 36% in the index is mostly the price of
Dolt's cells. Each of their levels is a search of its own, where a tree of boxes has one descent. Only another index would remove that, and a
second one in memory would have to follow every commit of every branch. It was not built.

A third of a search for the nearest rows was the engine's sort, which computed both distances at each comparison.

## Tests

`TestAnIndexChangesNoAnswer` runs 25 forms on eight layers, with and without the index. It found that a NULL place gave no
nearest rows, where a scan gives the first. Four faults were planted by hand, and the tests caught each: boxes kept across an
edit, boxes shared by two indexes, rows counted beyond the radius, and a box grown without regard to its latitude.

Each quick path has a property test against the general one: `FindCached` against `Find`, `SkipTo` against `Seek`, a rounded extent against
its box, and stored bytes against decoded ones. Of four more faults planted by hand, three were caught. The fourth, a scout that overlooks
waiting candidates, costs the test of cold searches only two round trips, which is within its bound.
