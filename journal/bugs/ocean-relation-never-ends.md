# Relating a tile to an ocean with islands takes minutes

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19, with Natural Earth's ocean.

**How it showed.** `ST_Contains` took 55 s for 84 kB, and `max_execution_time` did not end it.

**Cause.** Closing the cut at the date line made one overlay of the whole shape for each island.

**Fix.** Loops whose boxes do not meet go in together, and the few layers are joined in pairs. With 450 islands the query takes 0.5 s.

**Test.** `TestAnOceanWithManyIslandsIsRelated` in `internal/sql/spatial`, with 1,500.

One overlay still cannot be interrupted.
