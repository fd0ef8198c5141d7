# A write stores a list that GROUP_CONCAT has cut at 1,024 bytes, where MySQL refuses it

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** 1,024 of 2,199 bytes were stored.

**Cause.** The cut was only a warning.

**Fix.** In strict mode it fails an `INSERT`, `UPDATE`, `DELETE` or `CREATE TABLE ... SELECT` with error 1260.

**Test.** `TestAListThatWasCutIsNotStored` in `internal/sql/compat/writes_test.go`. The test as a whole was seen to fail
on the code of 9cc68fa.

**Cost.** None.
