# MODIFY of a virtual column to a plain one turns all its values into NULL

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** The column was NULL in every row.

**Cause.** The rows were copied without their virtual values.

**Fix.** A change between virtual and stored gets error 3106, as in MySQL.

**Test.** `TestAnAlterKeepsWhatItDoesNotName` in `internal/sql/compat/altertable_test.go`. The test as a whole was seen
to fail on the code of 9cc68fa.

**Cost.** None.
