# A killed lookup starts again in the planner

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of lookups, at 10173b19.

**How it showed.** With `latest` or a minimum position, `KILL QUERY` made the planner run a lookup of the nearest shapes again from the start, and it gave its rows.

**Cause.** A lookup leaves a function's error to the planner, and took an ended context for such an error.

**Fix.** A decline counts only while the context is alive. That is decided in one place, for all lookups.

**Test.** `TestEveryWayToReadIsListedAndEndedByKill` and `TestALookupOfFewCostlyRowsCanBeEnded` in `internal/sql/server`, seen to fail without the fix.

**Cost.** None.
