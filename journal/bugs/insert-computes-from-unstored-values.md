# INSERT computes generated columns, defaults and checks from the values before they are fitted to their columns

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** `v` was 16.80, and `v * 1000` was stored as 16798.32.

**Cause.** The engine converts values last.

**Fix.** [One write path](../one-write-path.md): values are converted first.

**Test.** `TestRulesSeeTheValuesThatAreStored` in `internal/sql/compat/fit_test.go`. The test as a whole was seen to
fail on the code of 9cc68fa.

**Cost.** None.
