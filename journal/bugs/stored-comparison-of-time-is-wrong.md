# A generated column or a check that compares a TIME with a text gives wrong values, and a merge or an ALTER overwrites right ones

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** 08:00:00 was 'pm'.

**Cause.** The correction of comparisons with dates did not reach stored expressions.

**Fix.** It is applied when they are built.

**Test.** `TestAFormulaMeansWhatItDoesInAQuery` in `internal/sql/compat/fit_test.go`, and `TestScripts` with
`internal/sql/server/testdata/mergedvalues.txt`. The test as a whole was seen to fail on the code of 9cc68fa.

**Cost.** None.
