# Without a primary key, an UPDATE fails with a nil pointer if a row with a large value needs no change

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** Error 1815, with a nil pointer.

**Cause.** The key of an unchanged row was encoded before there was a place for its large values.

**Fix.** The table's writer is opened first.

**Test.** `TestAnUnchangedRowWithoutAKeyMayHaveALargeValue` in `internal/sql/compat/writes_test.go`. The test as a whole
was seen to fail on the code of 9cc68fa.

**Cost.** None.
