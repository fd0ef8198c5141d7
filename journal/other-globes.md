# Geographic systems other than WGS 84

## The problem

GDAL loaded a layer in ETRS89 and got it back mirrored. It writes WKT with `axis-order=long-lat`, and reads a column's raw
bytes, which in MySQL always have the longitude first. Dolt swaps the axes only in SRID 4326, so in the other 536 systems
that put the latitude first, its bytes do too. We had kept Dolt's values throughout, documented the difference, and
refused all relations there. A line in the manual does not stop a map editor from saving a mirrored shape.

## Where to swap

| Option | For | Against |
|---|---|---|
| Store MySQL's order from now on | No cost at a read | Nothing in a row says which order it has. Old commits, mirrors and pushes would all be misread, and so would our rows in a Dolt clone |
| Swap on the wire only | Two places, for text and binary results | `HEX(g)`, `LOAD DATA`, byte literals, parameters and the change feed each need the same, and a dump would not load back |
| **Swap in the column's codec** | One place in each direction. All above it is MySQL's, and all below it Dolt's | A copy of each such shape, and an index whose axes are swapped |

The first two were not built, since each gives wrong answers. The index keeps Dolt's keys, so a search swaps its
rectangles. Its cells are square, so the margin for an edge's bulge holds for either axis.

## One ellipsoid for each system

With the values right, the refusals had no reason left but two constants in the geodesy. Taking WGS 84 for all would have
been right to 0.1 mm in ETRS89, but off by 40 m in 1,000 km on the International ellipsoid of 1924, which 124 systems
use. So a shape now carries its globe, which is parsed from the system's definition when it is first used. The 545
systems have 31 flattenings; three are spheres, six count in grads and eight put the longitude first.

The generator of shapes was run on seven of them against MySQL 9.6, with 1,500 seeds, and found no difference beyond the
tolerances that 4326 has.

## What stays wrong

Shapes that reached a column as MySQL's raw bytes, by a dump for one, were stored unswapped. `ST_AsText` has always shown
them mirrored, and GDAL rightly, by two faults that cancelled. Nothing tells them from other rows, so the changelog has a
repair by hand.
