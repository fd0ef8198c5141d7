# The text '0000' is stored in a YEAR column as 2000

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** '0000' was stored as 2000.

**Cause.** The engine takes any text of value 0 for 2000.

**Fix.** [One write path](../one-write-path.md): four digits mean the zero year, which is now also printed as `0000`.

**Test.** `TestAValueIsFittedAlikeOnEveryRoute` in `internal/sql/compat/fit_test.go`. The test as a whole was seen to
fail on the code of 9cc68fa.

**Cost.** None.
