# A time as an integer had a second 60

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL, at 49fb151c.

**How it showed.** 2024-12-31 23:59:59.7 was stored in a `BIGINT` as 20241231235960.

**Cause.** The digits were rounded as a number.

**Fix.** Writes, casts and bit operators round to a second first, in one function.

**Test.** `TestATimeIsRoundedBeforeItBecomesAnInteger` in `internal/sql/compat`.

**Cost.** An index on a virtual column with such a conversion must be made again.
