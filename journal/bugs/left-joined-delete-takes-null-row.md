# DELETE from the optional side of a LEFT JOIN removes an unmatched row of NULLs from a table without a key

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** An unmatched row of NULLs was deleted.

**Cause.** The engine takes the NULLs of an outer join for a row.

**Fix.** [One write path](../one-write-path.md): a missing row is passed over. If a table without a key has a row of
only NULLs, which cannot be told from that, the statement gets error 1235.

**Test.** `TestAJoinedDeleteTakesEachRowOnce` in `internal/sql/compat/writes_test.go`. The test as a whole was seen to
fail on the code of 9cc68fa.

**Cost.** That rare statement is refused.
