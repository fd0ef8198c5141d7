# An UPDATE with a join or a subquery silently drops changes of case and accents

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** `SET roads.name = fixes.name` kept 'MAIN ST' in place of 'Main St'.

**Cause.** The engine compared the old and the new row under their collations, by a schema that a correction did not
reach.

**Fix.** [One write path](../one-write-path.md): a row has changed if its stored values differ.

**Test.** `TestAJoinedUpdateAppliesEachTablesOwnRules` in `internal/sql/compat/writes_test.go`. The test as a whole was
seen to fail on the code of 9cc68fa.

**Cost.** None.
