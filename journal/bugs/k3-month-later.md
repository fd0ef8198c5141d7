# The advice for a time that the log no longer has gave other rows

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** The error advised `main~0`, which goes by the dates of commits, and so can give a merged branch's rows.

**Cause.** The advice.

**Fix.** The error says to raise `min_history` or to tag the commit.

**Test.** `TestAsOfATimeThatTheLogHasLostIsRefused` in `internal/sql/server/asof_test.go`, whose expected words changed with the
fix.

**Cost.** None.
