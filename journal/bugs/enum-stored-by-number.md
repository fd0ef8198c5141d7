# An ENUM that is copied to another column is stored by its number, so it becomes another member

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** 'footway' was stored as 'track', or as '1' in a text.

**Cause.** The conversion did not know the source's type on four routes.

**Fix.** [One write path](../one-write-path.md): every value is converted with the type of its expression.

**Test.** `TestAValueIsFittedAlikeOnEveryRoute` in `internal/sql/compat/fit_test.go`, and `TestLoadDataJudgesWholeRows`
in `internal/sql/server/load_test.go`. The test as a whole was seen to fail on the code of 9cc68fa.

**Cost.** None.
