# A join on a spatial relation ignores the index

- **Grade:** 3
- **State:** fixed

**Found by** a model-run trial of db34dfc as a map publisher would use it.

**How it showed.** Counting the roads of ten districts took over 20 s, and the same ten searches with constants 0.06 s.

**Cause.** The index was chosen only for a shape that was known while planning, so a join tested every pair.

**Fix.** The area to search is an expression, which a join or a subquery evaluates for each row. See
[searches by place](../searches-by-place.md).

**Test.** `TestJoinsSubqueriesAndDistancesUseTheIndex` and `TestAnIndexChangesNoAnswer` in `internal/sql/spatial`.
