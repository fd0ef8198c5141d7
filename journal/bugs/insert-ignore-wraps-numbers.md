# INSERT IGNORE stores -1 as 4294967295, and a decimal that is too large as 0

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** trying public bug reports on other systems, model-run, at 9cc68fa.

**How it showed.** -1 became 4294967295.

**Cause.** The engine wraps a negative number, and stores zero for other values that do not fit.

**Fix.** [One write path](../one-write-path.md): the conversion gives the nearest value that the column holds.

**Test.** `TestAValueIsFittedAlikeOnEveryRoute` in `internal/sql/compat/fit_test.go`. The test as a whole was seen to
fail on the code of 9cc68fa.

**Cost.** None.
