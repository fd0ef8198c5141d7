# A virtual column of a date or an ENUM reads as Unix seconds, a text with a time, or a member's number

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** `INT AS (DATE(at))` read as 1706659200.

**Cause.** The engine computed virtual columns where no correction reached.

**Fix.** The table's coder computes them for queries too.

**Test.** `TestAFormulaMeansWhatItDoesInAQuery` in `internal/sql/compat/fit_test.go`. The test as a whole was seen to
fail on the code of 9cc68fa.

**Cost.** None.
