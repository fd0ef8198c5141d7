# A generated column or a CHECK is stored with another meaning: 1e5 becomes an integer, and ESCAPE is dropped

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** `v / 1e5` gave 52.5201, and a `LIKE` lost its `ESCAPE`.

**Cause.** An expression is stored as the engine prints it.

**Fix.** Such parts print as they were written, and an expression whose text does not parse back to the same tree is
refused. See [One write path](../one-write-path.md#stored-expressions).

**Test.** `TestAStoredExpressionKeepsItsMeaning` in `internal/sql/compat/storedtext_test.go`. The test as a whole was
seen to fail on the code of 9cc68fa.

**Cost.** An expression that was stored wrongly before stays so, until it is declared again.
