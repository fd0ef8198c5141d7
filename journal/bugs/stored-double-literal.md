# `1e0` in a generated column, default or check is stored as `1`, and the rows get four digits, or zero

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a review of the code, model-run, at 9cc68fa.

**How it showed.** `part * 1e0 / whole` gave 0.3333 and 0.

**Cause.** An expression is stored as the engine prints it, which is `1` for `1e0`.

**Fix.** Such parts print as they were written, and an expression whose text does not parse back to the same tree is
refused. See [One write path](../one-write-path.md#stored-expressions).

**Test.** `TestAStoredExpressionKeepsItsMeaning` in `internal/sql/compat/storedtext_test.go`. The test as a whole was
seen to fail on the code of 9cc68fa.

**Cost.** An expression that was stored wrongly before stays so, until it is declared again.
