# After REPLACE, LAST_INSERT_ID() and the driver's insert id name an earlier row

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** trying public bug reports on other systems, model-run, at 9cc68fa.

**How it showed.** A child row was stored under the previous user.

**Cause.** The engine sets the session's value row by row, not at all for `REPLACE`, and by a count that an updated or
skipped row puts out of step.

**Fix.** [One write path](../one-write-path.md): the client is told the first key that was generated for a stored row,
or else the argument of `LAST_INSERT_ID`, or else the last row's key. The session's value changes when the statement
ends. A key that a skipped row did not use serves the next.

**Test.** `TestTheClientIsToldTheKeyOfItsOwnRow` in `internal/sql/compat/writes_test.go`. The test as a whole was seen
to fail on the code of 9cc68fa.

**Cost.** None.
