# An empty text or a dash is stored as 0 in a column of numbers, in strict mode and with no warning

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** `SET lat = ''` stored 0.

**Cause.** The engine's conversion takes a blank or a sign for 0.

**Fix.** [One write path](../one-write-path.md): a text must be wholly a number, or gets error 1366.

**Test.** `TestAValueIsFittedAlikeOnEveryRoute` in `internal/sql/compat/fit_test.go`. The test as a whole was seen to
fail on the code of 9cc68fa.

**Cost.** None.
