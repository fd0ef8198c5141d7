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
  Now searches earn credit by the rows that they read or were spared, and builds and comparisons spend it.

## Figures

In one run on a busy machine, a window of ten cost 0.26 of PostGIS during edits and 0.29 on any branch, and the nearest ten 0.39.

## Large polygons

A shape of 64 vertices or more gets boxes over its edges at its first use, and a join keeps the last two such shapes. A row
whose edges clearly cross the boundary, or clearly do not, then needs no topology. One that touches it still does.

`ST_Simplify` follows MySQL, which turns each shell counterclockwise and starts a ring at the vertex farthest from its first.
It gave MySQL 9.6's text for 12,000 generated shapes, and six relations its answers for 8,000 pairs with a large polygon.

## What is left

- A start, and a commit of more than about 8,000 rows, lose all packs. Building them again takes some 5 µs for each row of the
  regions that are wanted.
- The shapes that cross the middle of the largest squares are one pack, which every search there waits for when it is built
  again. With over 262,144 of them, searches there are left to the index. No table that large was tried.
- Collections and `MULTI` shapes get boxes, but are still decoded to be tested and written.
- A transaction that has changed the table searches the index.

## Tests

Package `boxes` is tested with limits so small that a few hundred rows reach them all: against a list of each version's rows,
on random branches, with a damaged file, and with half of the chunks missing. `TestStoredShapesAnswerAsValuesDo` holds the direct
path, the engine and a table without an index equal, on two branches during edits.
