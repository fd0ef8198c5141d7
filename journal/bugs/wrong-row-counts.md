# FOUND_ROWS(), the matched rows of an UPDATE, and ROW_COUNT() are wrong for common statements

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** `FOUND_ROWS()` was 15 of 25, a joined `UPDATE` matched 0 rows, and `ROW_COUNT()` was 0 after `DELETE
FROM t`.

**Cause.** The engine counts above an `OFFSET` and not past the `LIMIT` of a `UNION`, and counts each kind of write in
another way.

**Fix.** Rows are counted below the `OFFSET`, a `UNION` gets a `LIMIT` that counts, and writes count their own rows.

**Test.** `TestRowsAreCounted` in `internal/sql/compat/writes_test.go`. The test as a whole was seen to fail on the code
of 9cc68fa.

**Cost.** None.
