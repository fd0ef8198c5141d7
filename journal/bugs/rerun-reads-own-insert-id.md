# A statement that is silently run again stores its own first try's key as LAST_INSERT_ID()

- **Root:** 5
- **Grade:** 1
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** About 3% of child rows pointed at another client's parent.

**Cause.** A statement that was run again saw the `LAST_INSERT_ID()` and `ROW_COUNT()` of its own first run.

**Fix.** Both kinds of second run first put those back, with `FOUND_ROWS()` and the warnings.

**Test.** `TestASecondRunFindsTheSessionAsTheFirstDid` in `internal/sql/server/lost_test.go`. It was seen to fail
without the fix.

**Cost.** None.
