# Spatial functions

## The problem

go-mysql-server took SRID 4326 for a plane, measured `ST_Distance` between vertices, allowed only a point as the first argument of
`ST_Within`, and had no `MBR` functions, so `ogrinfo -spat` failed. Too little was right to mend it piecemeal. Package `spatial` replaces every
function and keeps the engine's value types, so stored bytes and index keys did not change.

## Libraries

simplefeatures v0.50.0 does planar topology, validity, distance, hulls and centroids. Two Go ports of GeographicLib could not be had from the
module proxy. MySQL measures with Andoyer's formula, so matching its lengths needed that formula anyway. golang/geo was not tried: it works on a
sphere and has no DE-9IM.

## Topology on the ellipsoid

A gnomonic projection was considered and not built. It straightens great circles rather than geodesics, and rounding takes a point off the
meridian that it lies on. Instead `geometry/drawing.go` cuts every edge at the meridian of every vertex, and draws the result from above a pole.
All touching then happens at shared vertices, and there is no date line. The price is that shapes which together reach both poles are refused.

The drawing is slow for large shapes. With a polygon of 10,000 vertices and 3,000 rows, `ST_Within` took 9 s and `ST_Crosses` over 50 s, against
MySQL's 2 s. So rows whose box no edge comes near are now decided by locating one point. They take 4.2 s and 5.6 s.
What remains is the rows on the boundary, each of which draws the whole polygon.

## The index

Dolt's key is the cell around a shape's vertices, but a geodesic bulges out of it. The cell's size bounds the bulge, so each level is searched
with its own margin. A shape that crosses the date line has longitudes of both signs, which already put it in the top cell.

The table picks the index in `LookupForExpressions`, since the engine's planner merges boxes as if they were ranges. That path ignores aliases,
which caused two faults: a derived table lost its columns, and a subquery searched its own index for a condition on the outer table's column of
the same name. The generator found neither. The engine's suite found the first, and a case written on suspicion found the second.

## Speed

The first version (2bd1337) parsed WKT with simplefeatures and allocated a shape for each row. Loads were 9 to 44% slower than at 1252a5d.
A short parser and reused shapes replaced that. `BenchmarkOneRow`, in ns, on a busy machine:

| SRID 4326 | First version | Now | The engine, on a plane |
|---|---|---|---|
| Parse a point | 3,339 | 407 | 481 |
| Parse a polygon | 7,451 | 1,603 | 1,991 |
| A point in a box | 460 | 187 | 82 |
| A polygon in a box | 868 | 369 | 342 |

Through a server, with 100,000 rows and about 570 in the box, three alternating runs took these milliseconds for `ST_Intersects`:

| | 1252a5d | Now |
|---|---|---|
| Points, SRID 0 | 3.6, 3.2, 3.6 | 3.4, 3.4, 3.6 |
| Polygons, SRID 0 | 9.1, 9.6, 9.5 | 9.0, 9.3, 8.8 |
| Points, SRID 4326 | 3.1, 2.9, 2.8 | 2.9, 2.7, 3.4 |
| Lines, SRID 4326 | 8.6, 9.2, 7.9 | 9.3, 9.0, 8.4 |
| Polygons, SRID 4326 | 8.9, 9.0, 9.5 | 9.8, 8.8, 8.6 |

Loads were still 3 to 10% slower, in one run each. The cause was not found; the build had many other changes.

## MySQL as the judge

The generator draws shapes on coarse grids, so that they touch often. It corrected several guesses: constructors drop the SRID, a flat box can
overlap a full one, and `ST_Transform` turns rings counterclockwise. It also showed that simplefeatures takes the shared edge of two polygons
in a collection for boundary, so they are merged first.

MySQL 9.6 is not always right. The tests allow for the following, and the tolerance for distances was widened to 1% after the first item was checked.

- From (81, 60) to the meridian at 50 it gives 174,319 m. PROJ's `geod` gives 173,849 m, and we give 173,847 m. For 0.351 m it gives 0.329 m.
- Across the date line, a polygon's box can miss the polygon's own vertex, and `MBROverlaps` misses plain overlaps.
- `ST_Touches` is NULL for a collection with a point, and `ST_Overlaps` ignores a collection's lower members.

A run of 8,000 seeds, about 225,000 expressions, left ten other differences beyond rounding. Each was read, and in each we follow the OGC.
For example, MySQL says that `MULTILINESTRING((2 2,6 4),(2 7,2 1))` equals `LINESTRING(2 1,2 7)`. A long run still reports these.

## Corner cases

These add to the rules in [Types and functions](../docs/reference/types.md).

A polygon that is cut at the date line, as world maps have Russia and Antarctica, is valid and counts as one area. To make a polygon wider than 180 degrees, give it more vertices.

### Limits on shapes

- A relation that needs the topology of an invalid shape, such as a ring that crosses itself, can fail with error 3037.
  `ST_Intersects`, `ST_Disjoint` and the `MBR` functions take any shape. Answers about an invalid one may differ from MySQL's. Find those with `ST_IsValid`.
- On an ellipsoid, a relation or distance can fail with error 1235 if the two shapes together reach both poles, or if their
  edges cross the meridians of their vertices more than 2 million times. A distance looks at no more than a billion
  pairs of edges.
- A row that touches the boundary of a polygon with 10,000 vertices without crossing it takes about 0.2 s in relations
  other than `ST_Intersects` and `ST_Disjoint`. So does any row near it, if the polygon reaches the date line or a pole.

### Where spatial answers differ from MySQL's

- Longitudes 180 and -180 are the same place, and so are all points at a pole. Bounding boxes compare exactly across the
  date line.
- On the ellipsoid, the distance to an edge is to its nearest place, and agrees with PROJ to about 1 part in 100,000.
  MySQL's can be 1% longer. Its areas are rougher too, by 0.01% for a square kilometre and by more for less.
- Where the members of a collection or multilinestring meet, relations follow the OGC's definitions.
- Outside 4326, Dolt's own SQL and `dolt dump` give a geographic shape's bytes with the latitude first. Move such shapes
  from Dolt by a push or a mirror, or as WKT or WKB.
- Dolt 2.3.0 lacks the 86 newest systems, such as 8857. If a column is declared with one, a clone cannot read that table,
  and `dolt status` fails there. Leave the `SRID` out of the column if you use Dolt.
