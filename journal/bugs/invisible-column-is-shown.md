# INVISIBLE is accepted and ignored, so `SELECT *` gives the column and an INSERT without a list of columns fails

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of outside test suites beside MySQL, model-run, at 9cc68fa.

**How it showed.** `SELECT *` gave the column.

**Cause.** The parser drops the word.

**Fix.** It gets error 1235.

**Test.** `TestADeclaredConstraintHolds` in `internal/sql/compat/altertable_test.go`. The test as a whole was seen to
fail on the code of 9cc68fa.

**Cost.** A dump with such a column must be edited before it loads.
