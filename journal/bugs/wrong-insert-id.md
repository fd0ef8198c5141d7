# After REPLACE or an upsert the driver is told the key of an earlier, unrelated row

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** After an upsert, the driver was told the key of the connection's previous `INSERT`.

**Cause.** The engine sets the session's value row by row, not at all for `REPLACE`, and by a count that an updated or
skipped row puts out of step.

**Fix.** [One write path](../one-write-path.md): the client is told the first key that was generated for a stored row,
or else the argument of `LAST_INSERT_ID`, or else the last row's key. The session's value changes when the statement
ends. A key that a skipped row did not use serves the next.

**Test.** `TestTheClientIsToldTheKeyOfItsOwnRow` in `internal/sql/compat/writes_test.go`, and
`TestGeneratedKeysFollowTheFirst` in `internal/sql/compat/writes_test.go`. The test as a whole was seen to fail on the
code of 9cc68fa.

**Cost.** None.
