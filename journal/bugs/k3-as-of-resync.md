# AS OF a time within a resync misses a change that was undone

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of history and the change feed, at 9cc68fa.

**How it showed.** A branch was changed and put back while a replica was away. The replica gave the later rows for a
time in between.

**Cause.** A resync was refused only if it had a net change of that branch.

**Fix.** Any resync that may span the time is refused, unless its entries have been filled in since.

**Test.** `TestAsOfATimeWithinAResyncIsRefused` in `internal/sql/server/astime_test.go`. It was seen to fail without the
fix.

**Cost.** None.
