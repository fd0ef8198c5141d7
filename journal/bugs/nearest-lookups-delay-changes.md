# Lookups of the nearest shapes delay changes and other users

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of lookups, at 10173b19.

**How it showed.** 200 clients of a read-only user asked a replica of two cores for the nearest of 400 polygons. The lag was 3 s, and another user's lookup took 2.5 s. The lookups ran on after their clients had left.

**Cause.** A lookup took a turn, was listed and looked at `KILL` only once in 4,096 rows, however long a row took. It had no watch on its client.

**Fix.** [One oversight](../one-oversight-for-all-statements.md) for lookups and planned statements. A lookup takes a step at each shape that it evaluates, and each 64 other rows.

**Test.** `TestALookupOfFewCostlyRowsCanBeEnded` and the four `TestEveryWayToRead...` in `internal/sql/server`. All but that of the timeout, which a chunk's read heeded already, were seen to fail without the fix.

**Cost.** See [the measurements](../one-oversight-for-all-statements.md#what-it-costs). A long lookup may be refused as a long query is, if the node is overloaded.
