# A spatial index is listed as BTREE

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of spatial clients.

**How it showed.** `SHOW INDEX` and `information_schema.statistics` gave every index the type `BTREE`. A tool that learns an index's kind there, as
TypeORM does, would drop a spatial one and build it again at each start.

**Cause.** `IndexType` in `internal/sql/table/index.go` was a constant.

**Fix.** It says `SPATIAL`, or `FULLTEXT` for such an index of Dolt's. A spatial index also has MySQL's `Sub_part`, 32. A vector index, which MySQL lacks, stays `BTREE`.

**Test.** `TestASpatialIndexIsListedAsSpatial` in `internal/sql/compat`, which failed before, and whose answers are MySQL 9.6's.

**Cost.** None.
