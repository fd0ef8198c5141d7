# A wide `BIT` is compared as a double

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run comparison with MySQL 9.6, at 10173b19.

**How it showed.** `DELETE ... WHERE rights = 1152921504606846977` removed all three masks that shared the high bit.

**Cause.** To the engine a `BIT` is neither signed nor unsigned, so it falls back to doubles.

**Fix.** [One rule](../one-type-for-two-numbers.md) takes a `BIT` of over 53 bits for a wide integer.

**Test.** `TestEveryFormComparesAsMySQLsPlainComparison` in `internal/sql/compat`, and `TestWritesTellLongKeysApart`.
