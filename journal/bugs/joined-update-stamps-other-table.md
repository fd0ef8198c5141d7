# A joined UPDATE writes `updated_at` in the table that it only reads, and not in the one that it changes

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** trying public bug reports on other systems, model-run, at 9cc68fa.

**How it showed.** `updated_at` changed in the table that was only read.

**Cause.** The engine takes `ON UPDATE` from one table, whichever is assigned.

**Fix.** [One write path](../one-write-path.md): it applies to exactly the rows that change.

**Test.** `TestAJoinedUpdateAppliesEachTablesOwnRules` in `internal/sql/compat/writes_test.go`. The test as a whole was
seen to fail on the code of 9cc68fa.

**Cost.** None.
