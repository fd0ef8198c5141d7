# An index on an expression of a `TIMESTAMP` may differ from a scan outside UTC

- **Root:** 6
- **Grade:** 2
- **State:** not repeated

**Found by** reading the code, at 9cc68fa.

**How it showed.** It never did. The keys of an index on `DATE(ts)` are computed in UTC, so a search in another zone
would miss rows.

**Cause.** None: `layout/virtual.go` counts such a value as doubtful, and its index is never searched.

**Fix.** The manual no longer tells users to query it in UTC.

**Test.** `TestAnIndexOnTheDayOfATimestampHidesNoRow` in `internal/sql/compat/timezone_test.go`. It has never failed.
MySQL 9.6 misses the row in each of its cases.

**Cost.** None.
