# A condition on a float's text misses a row of a `UNION`

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes that followed d7880a28. No release had it.

**How it showed.** `total LIKE '5'` missed a `DOUBLE(8,2)` that the `UNION` shows as 5.

**Cause.** [The condition was moved](float-places-count-truncated.md) into each query, where the text is 5.00.

**Fix.** Only conditions on the number are moved.

**Test.** `TestAFloatsPlacesHoldInAggregatesAndSetOperations` in `internal/sql/compat`.

**Cost.** None.
