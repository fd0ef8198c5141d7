# Without a primary key, an UPDATE with IN (subquery) or EXISTS changes only one of several equal rows

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** One of three equal rows was changed.

**Cause.** The subquery became a join, and the engine changes each joined row once by a hash of its values.

**Fix.** [One write path](../one-write-path.md): a statement without a join of its own changes every row that it finds.
With one, it changes all copies of a row together, which used to be refused.

**Test.** `TestAJoinedUpdateAppliesEachTablesOwnRules` in `internal/sql/compat/writes_test.go`. The test as a whole was
seen to fail on the code of 9cc68fa.

**Cost.** None.
