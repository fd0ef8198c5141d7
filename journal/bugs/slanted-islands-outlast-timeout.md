# Relating a tile to an ocean with slanted islands outlasts the timeout

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [an earlier fix](ocean-relation-never-ends.md).

**How it showed.** An ocean that is cut at the date line had 150 thin islands whose boxes overlap. Under `max_execution_time = 1000`, `ST_Contains` ended after 10 to 14 s.

**Cause.** Each such island is a layer of its own, and nothing looked at the statement's context between the overlays that join the layers.

**Fix.** The relations take the context, and closing a cut looks at it before each overlay. The same query then ended after 2.5 s, in one run on a busy machine.
One overlay still cannot be interrupted, and without a timeout the query is as slow as before.

**Test.** `TestClosingACutEndsWithItsStatement` in `internal/sql/spatial/geometry`.
