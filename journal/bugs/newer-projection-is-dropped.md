# A layer in one of 86 newer reference systems silently gets SRID 0

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a model-run trial of db34dfc with GDAL.

**How it showed.** `ogr2ogr -t_srs EPSG:8857` found no such system in `information_schema`, and stored none.

**Cause.** The engine's list has 5,152 systems, and MySQL 9.6's has 5,238.

**Fix.** `spatial/srs` adds the rest, made from PROJ's copy of the EPSG dataset. Their numbers and axes were compared
with MySQL's, and agree. They have no `TOWGS84`, which nothing here uses.

**Test.** `TestEverySystemOfMySQLIsKnown` in `internal/sql/spatial`.

**Cost.** Dolt 2.3.0 cannot open a table whose column declares one of them, and says so.
