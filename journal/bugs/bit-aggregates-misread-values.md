# BIT_OR, BIT_AND and BIT_XOR misread dates, times and texts

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL, at 49fb151c.

**How it showed.** A date counted as Unix seconds, and a `TIME` or `'1.0'` as 0.

**Cause.** They used the engine's conversion.

**Fix.** Their argument is read as that of a bit operator, so a binary string is refused too.

**Test.** `TestBitAggregatesReadValuesAsTheOperatorsDo` in `internal/sql/compat`.

**Cost.** None.
