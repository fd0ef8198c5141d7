# A merge or an UPDATE from another time zone changes a stored DATE(ts) that nobody touched

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** `day` moved from 2024-01-01 to 2024-01-02.

**Cause.** Every generated column was computed again at each change.

**Fix.** A generated value stays unless one of its inputs changes, in an `UPDATE`, a merge and a rewrite.

**Test.** `TestAFormulaMeansWhatItDoesInAQuery` in `internal/sql/compat/fit_test.go`, and `TestScripts` with
`internal/sql/server/testdata/mergedvalues.txt`. The test as a whole was seen to fail on the code of 9cc68fa.

**Cost.** None.
