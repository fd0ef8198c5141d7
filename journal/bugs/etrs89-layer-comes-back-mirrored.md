# Outside WGS 84, GDAL and dumps swap longitude and latitude

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** a model-run trial of db34dfc with GDAL.

**How it showed.** Bonn, loaded in EPSG:4258, was exported at [50.7, 7.1]. Relations and boxes were refused in such
systems.

**Cause.** A column's bytes went out as Dolt stores them, in the order of the WKT. MySQL's always have the longitude
first.

**Fix.** The one codec of columns swaps on the way in and out, so all of SQL sees MySQL's values, and stored bytes keep
their meaning. Every geographic system then got its own ellipsoid, and so all functions. See [the
decision](../other-globes.md).

The first fix missed the check of [an index on a virtual column](../../docs/reference/tables.md#indexes-on-virtual-columns-and-expressions),
which ran Dolt's functions on our axes. A table with an index on `ST_X(g)` in ETRS89 could then not be written, as an independent,
model-run test found. That check now swaps too.

**Test.** `TestAnIndexOnAShapesValueHoldsTheKeysThatDoltComputes`,
`TestAColumnHasTheLongitudeFirstInEverySystem` and `TestShapesOnOtherGlobesAsInMySQL` in
`internal/sql/spatial`. `TestDataOfAnEarlierReleaseOpensWhole/db34dfc` reads and searches points that db34dfc stored.

**Cost.** A copy of each such shape when it is read or written. Shapes that were loaded as MySQL's raw bytes were stored
mirrored, and now show so to GDAL too; the changelog has the repair.
