# `BIT_OR`, `BIT_AND`, `BIT_XOR` and `JSON_OBJECTAGG` fail with `OVER`

- **Grade:** 3
- **State:** fixed

**Found by** a model-run comparison with MySQL 9.6, at 49fb151c.

**How it showed.** Error 1105.

**Cause.** The planner has a list of window functions, which lacks them.

**Fix.** They are added (`functions/windowaggregates.go`).

**Test.** `TestBitsAndObjectsAreAggregatedOverWindows` in `internal/sql/compat`.

**Cost.** None.
