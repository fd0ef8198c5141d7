# INSERT IGNORE ... SELECT reads on after a subquery's error, and then drops sound rows or never ends

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of generated SQL against MySQL, model-run, at 9cc68fa.

**How it showed.** A sound row was missing, or the statement never ended.

**Cause.** The engine asks its source for more rows after an error.

**Fix.** [One write path](../one-write-path.md): `IGNORE` excuses only a row's own values and constraints.

**Test.** `TestIgnoreDoesNotExcuseTheQuery` in `internal/sql/compat/writes_test.go`. The test as a whole was seen to
fail on the code of 9cc68fa.

**Cost.** None.
