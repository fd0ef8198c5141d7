# The text `'12E'` equals 12, and is false

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run try of the fixes to SQL and to the erasure. 10173b19 has it too.

**How it showed.** `WHERE nr`, `IF(nr, ...)`, `nr IS TRUE`, `NOT`, `AND` and `CASE WHEN nr` took `'12E'` for 0.

**Cause.** Comparisons had been given MySQL's reading of a text as a number. Conditions kept the engine's, which gives 0 for a prefix that Go cannot parse.

**Fix.** A text that is a condition is cast as it is in a comparison. The keys of virtual columns keep Dolt's reading. A literal such as `x'01'`, which was false too, is its number.

**Test.** `TestATextIsTrueIfItsNumberIsNotZero` in `internal/sql/compat`.
