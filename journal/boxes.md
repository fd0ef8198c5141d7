# Boxes: what a window of a map costs

## The problem

Dolt's spatial index files a shape under the smallest aligned square that holds it, and has no box. So a search reads every
shape that crosses the middle of any square around its window: about 1,750 rows for 9 answers, among a million short lines.
[A sieve](searches-by-place.md) remembered where those lay, but still passed each entry, and needed the table in its cache.
A window of ten cost 1.2 to 1.8 times a PostGIS standby's CPU, 16 times with 32 MiB of cache, and the nearest ten 8 times.

## Which boxes are true of which version

The hard part is not the tree, but that 40,000 branches and every commit must share it. A shape can move within its cell, so
only the rows tell whether a box still holds.

| Option | |
|---|---|
| Boxes by the address of an index's subtree | Wrong, for that reason. Not built |
| The same, with the address of each row's subtree | The sieve. It checks each far row for each search, and those grow with the root of the table |
| Boxes by the address of a subtree of rows | Right, but keys say nothing of places, so a search visits them all. Not built |
| One tree for a base, and a version's differences | A prototype, which cost 0.2 of PostGIS. It builds the whole table, needs the base's chunks for good, and starts again once the main branch has moved far |
| **A tree of squares whose parts the versions share** | Chosen |

A *pack* has the entries of one square with their boxes and rows, in pages of 24 that lie close together. A square with over
1,024 is split, and keeps only those of its own cell. A pack's name says which rows it has, and not which version they came
from, so any version that shares the name may build it. An *anchor* has a tree of such names, and an edit replaces only those on
the way to its cell, with a patch of up to 128 changes for the pack at the end. Any other version is an anchor and a short list.
So no base must stay readable, and nothing grows with the distance that the main branch has come.

| Question | Chosen | Why |
|---|---|---|
| Rows beside the boxes | Yes, up to 2 kB each | In the prototype, keys alone took 1,103 µs for a window of 1,000, against 338 |
| Which anchor | Compare with all eight by turns, and take the first that ends | A branch of an old commit is near one, and the main branch near another |
| A version far from all | Try again whenever its searches have doubled, and at 16,384 differences start afresh | One look at an old commit should not pay for a long comparison |
| Where pages live | In the cache of leaves, and in a ring in a file without a name, each with a checksum in memory | Nothing outlives the process, so there is no format to upgrade. The price is a cold start |
| The order of rows | The index's | Or a `LIMIT` would give other rows once a node had built boxes. Sorting is 8% of a window of 1,000 |
| A replica that keeps a part | A row that it lacks has no box, and is found by its cell | It fetches what it did before, and no more |
| The nearest rows | The engine's growing radius, on the direct path | Best first needs a lower bound on an ellipsoid, which is a second geometry |

## Wrong guesses

- **That a search should not wait for another's build,** but use the index meanwhile. On one core that took the time which the
  builder needed: after 5 s a window still cost 1,800 µs, against 170 with waiting.
- **That the file is needed only once memory is full.** The cache also drops a page when its set is, and each such loss cost a
  whole pack. Now the file is used from 8 MiB on, or from the first loss.
- **That a pack is always worth building.** Two tests that count reads failed: a write that named one point read 1,100 rows.
  Now searches earn credit by the rows that they read or were spared, and builds and comparisons spend it. A point earns
  none, since its cell is as good as a box. So a table of points is searched as before.

## Figures

A replica's CPU for a prepared query, on one core of a machine with a load of 30 to 40, with a million lines in SRID 3857 and 40,000
branches. Places are drawn by Zipf's law, the systems took turns, and every answer was checked. Times are those of one run, and ratios
those of three. **Each run began with 20 s of searches (45 s with the small cache), which built the packs.** After only 5 s a window of ten still
cost 470 to 630 µs, which is twice what it did with the sieve.

| µs | Sieve, one run | Boxes | PostGIS | Boxes / PostGIS | Target |
|---|--:|--:|--:|--:|--:|
| A window of 10 | 233 | 50 | 201 | 0.25, 0.27, 0.25 | 0.4 |
| The same during edits | 257 | 63 | 176 | 0.36, 0.25, 0.27 | 0.4 |
| On any branch, mostly its first read | 353 | 118 | 190 | **0.62, 0.62, 0.63**; 0.73 under a profile | 0.5 |
| With 32 MiB of cache | 2,491, an earlier study | 63 | 214 | 0.31, 0.29, 0.28 | 1 |
| A window of 1,000, as WKB | 5,255 | 1,010 | 1,328 | **0.76, 0.65, 0.76** | 0.5 |
| As GeoJSON | 6,749 | 3,584 | 4,510 | **0.79, 0.71, 0.74** | 0.5 |
| Where a tag keeps 100 | 3,018 | 734 | 987 | **0.74, 0.69, 0.74** | 0.4 |
| The nearest 10 | 2,065 | 81 | 184 | 0.44, 0.42, 0.35 | 0.5 |
| The nearest 10 of a window's 90 | 1,935 | 157 | 132 | 1.19, 1.32, 1.09 | |
| A window of 10 in SRID 4326, of 60,000 lines, as text on a primary | 250 | 83 | 105 | 0.84, 0.79, 0.87, in one run | |

A branch's first read spends a third of its time on the comparison, mostly in loading the nodes that differ. Once most branches had been
read, one run gave 0.29. A window of 1,000 has no one cause left: a third goes to gathering and sorting its rows, and the rest to
finding their fields and sending them.

| By itself, one run each | A window of 10 | Of 1,000 | With a tag |
|---|--:|--:|--:|
| Boxes with rows, over PostGIS | 0.33, during edits | 1.39 | 0.97 |
| And shapes tested and written without decoding | | 1.31 | 0.81 |
| And no test of a row inside the window, and one buffer for all batches | 0.26, during edits | 0.78 | 0.65 |

## Large polygons

A shape of 64 vertices or more gets boxes over its edges at its first use, and a join keeps the last two such shapes. A row
whose edges clearly cross the boundary, or clearly do not, then needs no topology. One that touches it still does.

Joining 60,000 generated roads with 11 districts of 3,000 vertices, in SRID 4326, took over 20 s by `ST_Within` or `ST_Intersects`. It now
takes 150 to 340 ms, of which 60 are the client's start. PostGIS takes 90 to 140 ms on its plane, and counts the same rows.

`ST_Simplify` follows MySQL, which turns each shell counterclockwise and starts a ring at the vertex farthest from its first.
It gave MySQL 9.6's text for 12,000 generated shapes, and six relations its answers for 8,000 pairs with a large polygon.

## What an independent, model-run test found

No row was missing or extra. (Where a hole sticks out of its shell, which is invalid, we count that part as inside, and MySQL does not.
Of 320 relations with invalid large polygons that no longer fail, 319 give its answer.) It compared replicas with a scan and with MySQL, during edits, merges, resets and `ALTER`s, also without a
key, at the poles and the date line, and with the file overwritten or cut. Two faults were mended:

- **The file kept its rows and its room.** After `DROP DATABASE` and `gc --full` a node still had 390,000 lines of it with the names
  of deleted roads. It gave way to a filling disk only at its next write, and counted towards a tight one, which shortens the cluster's log. Now a requested
  full pass empties it, as does the node's look at its disk each second, and it counts as free. Regular passes leave it, since each would cost a cold start.
- **A replica that keeps a part seldom used its boxes.** A prefetched chunk counted as a miss of *every* query that read it, until
  nothing had arrived for 3 s. Such a query sends scouts, and passes boxes by. Now only the first read counts, which also mends the hit rate. Letting cold
  reads earn credit too gained about a tenth, within the noise, and was dropped.

| µs for a window of ten among 400,000 lines, one run each | 101 to 500 | To 1,000 | To 2,000 | To 3,000 | 5,001 to 10,000 |
|---|--:|--:|--:|--:|--:|
| After a start, sieve | 712 | 475 | 417 | | 346 |
| Boxes | 2,224 | 893 | 367 | | 65 |
| `keep = []` and 16 MiB of cache, sieve | 7,269 | 6,245 | 5,675 | 5,589 | |
| Boxes, before the mend | 18,774 | 19,451 | 17,936 | 8,893 | |
| After it | 16,145 | 12,897 | 8,393 | 3,208 | |
| All rows and 4 MiB of cache, sieve | 6,625 | 6,707 | 6,277 | | |
| Boxes | 10,738 | 10,649 | 10,667 | 10,156 | |

A start has no cheap mend. Building is 83% of its time, and has no large part: finding rows 24%, their boxes 15%, their cells 12%, arranging
7%. The sieve's total is passed after some 5,000 windows. With a cache of a fifteenth of the boxes' bytes, packs are built again and again.

## What is left

- A start, and a commit of more than 8,000 to 16,000 rows, lose all packs. Building them again takes some 5 µs for each row of the
  regions that are wanted.
- The shapes that cross the middle of the largest squares are one pack, which every search there waits for when it is built
  again. With over 262,144 of them, searches there are left to the index. No table that large was tried.
- Collections and `MULTI` shapes get boxes, but are still decoded to be tested and written.
- The benchmark's windows are on a table that no branch edits.
- A transaction that has changed the table searches the index.

## Tests

Package `boxes` is tested with limits so small that a few hundred rows reach them all: against a list of each version's rows,
on random branches, with a damaged file, and with half of the chunks missing. `TestStoredShapesAnswerAsValuesDo` holds the direct
path, the engine and a table without an index equal, on two branches during edits. Seven faults were planted by hand, and the tests
caught each.

## Corner cases

These add to the rules in [Types and functions](../docs/reference/types.md).

A spatial index on `r.shape` serves these, in every reference system that does not count in grads:

| Search | Example |
|---|---|
| A relation, except for the two `Disjoint` functions | `WHERE ST_Intersects(r.shape, @tile)` |
| A bound on `ST_Distance` or `ST_Distance_Sphere` | `WHERE ST_Distance(r.shape, @here) < 500` |
| An `OR` of those, and an `AND` with anything | `WHERE MBRIntersects(r.shape, @west) OR MBRIntersects(r.shape, @east)` |
| An inner or outer join on those | `FROM districts d LEFT JOIN roads r ON ST_Contains(d.shape, r.shape)` |
| A subquery on those, or one that gives the shape | `(SELECT COUNT(*) FROM roads r WHERE ST_Contains(d.shape, r.shape))` |
| `EXISTS` over at most 2,000 shapes | `FROM roads r WHERE EXISTS (SELECT 1 FROM floods f WHERE ST_Intersects(f.shape, r.shape))` |
| The nearest rows of one table, which may have a `WHERE` | `ORDER BY ST_Distance(r.shape, @here), r.id LIMIT 10` |

For the rows nearest to each row of another table, put the last form in a subquery or a `LATERAL` table. The index does
not serve a sort of a join, or `HAVING` on a distance's alias. An empty shape has the distance NULL, and so sorts first.

A row that the index passes over raises no error, such as for its SRID or for not being a point. If a column declares no
`SRID`, a search in another system than that of its first row scans the table. So declare it, or keep to one system.

Unless all shapes are points, a node copies the rows of a region into a tree of boxes once searches want them, for all branches and commits. It keeps
those in `cache_size`, and in a temporary file of eight times that or 512 MiB, up to a tenth of the free disk. `gc --full` and a filling disk empty it. Searches
take 20 to 100 times as long in a region that is new since the node started, in a transaction that has changed the table, and
for a while after a commit of more than about 8,000 rows. The rows and their order are the same.
