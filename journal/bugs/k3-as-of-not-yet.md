# AS OF a time that the node has not reached gives its present rows

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of history and the change feed, at 9cc68fa.

**How it showed.** The name of a deleted tag, which was next week's date, gave main's draft. A replica that lagged gave
an old row for a past time.

**Cause.** A time after the last entry meant the head.

**Fix.** A time in the future is refused. For any other with no later entry, the node needs a proof from after that
time, and the branch must not have changed by then beyond the position that the transaction reads.

**Test.** `TestAsOfATimeThatTheTransactionHasNotReachedIsRefused` in `internal/sql/server/astime_test.go`. It was seen
to fail without the fix.

**Cost.** `AS OF NOW()` waits up to 0.2 s, and takes a round trip on a follower.
