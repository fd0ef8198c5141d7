# A table's only column can be dropped, which leaves a table that no dump can restore

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** A table without columns was left.

**Cause.** Nothing refused it.

**Fix.** Error 1090, unless the statement also adds a column.

**Test.** `TestAnAlterKeepsWhatItDoesNotName` in `internal/sql/compat/altertable_test.go`. The test as a whole was seen
to fail on the code of 9cc68fa.

**Cost.** None.
