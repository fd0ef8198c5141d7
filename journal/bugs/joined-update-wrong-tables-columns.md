# A joined UPDATE takes DEFAULT, and the inputs of a generated column, from the other table

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** `SET r.lanes = DEFAULT` stored the default of `fixes.lanes`.

**Cause.** The engine finds a column's rules by its bare name in the joined row.

**Fix.** [One write path](../one-write-path.md): each target's own coder applies its defaults and formulas. The engine
is shown none in a joined `UPDATE`.

**Test.** `TestAJoinedUpdateAppliesEachTablesOwnRules` in `internal/sql/compat/writes_test.go`. The test as a whole was
seen to fail on the code of 9cc68fa.

**Cost.** None.
