# A diff missed an edit within a repeated hour

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of merges and history, at 49fb151c.

**How it showed.** A `TIMESTAMP` moved by the hour that Berlin repeats, and the table gained an index. For a reader in that zone,
`dolt_diff` left the row out.

**Cause.** Across a change of schema, values were compared as they print.

**Fix.** Times, floats and texts of one kind are also compared as values.

**Test.** `diffidentity.txt` in the scripts of `internal/sql/server`.

**Cost.** None.
