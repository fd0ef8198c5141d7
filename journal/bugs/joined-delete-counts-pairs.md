# A DELETE with a join reports the pairs of the join as its deleted rows

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of generated SQL against MySQL, model-run, at 9cc68fa.

**How it showed.** 3 rows affected, of one.

**Cause.** The engine deletes and counts once for each joined row.

**Fix.** [One write path](../one-write-path.md): each row is deleted and counted once.

**Test.** `TestAJoinedDeleteTakesEachRowOnce` in `internal/sql/compat/writes_test.go`. The test as a whole was seen to
fail on the code of 9cc68fa.

**Cost.** None.
