# LOAD DATA stores the file's value in a stored generated column

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** `km` was 1 beside 9000 metres.

**Cause.** The load took every column from the file.

**Fix.** [One write path](../one-write-path.md): the field of a generated column is passed over, and the coder computes
it.

**Test.** `TestLoadDataJudgesWholeRows` in `internal/sql/server/load_test.go`. The test as a whole was seen to fail on
the code of 9cc68fa.

**Cost.** None.
