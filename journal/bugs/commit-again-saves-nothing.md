# COMMIT fails with "it is safe to try again, here"; sent again, it answers OK and saves nothing

- **Root:** 5
- **Grade:** 1
- **State:** fixed

**Found by** a review of the code, model-run, at 9cc68fa.

**How it showed.** `COMMIT` got 1297 without a majority. Sent again, it answered OK, and the row did not exist.

**Cause.** Any failed commit dropped the transaction, and nothing remembered that.

**Fix.** The error says that the transaction was rolled back, and a second `COMMIT` or `dolt_commit` gets 1213, or 1180
again if the outcome was unknown. The same holds for each statement that commits implicitly. See [the
design](../one-state-for-a-transaction.md).

**Test.** `TestAFailedCommitIsNotConfirmedWhenItIsSentAgain`, `TestAnUnknownCommitStaysUnknownWhenItIsSentAgain` and
`TestATransactionThatIsDroppedWithout1213RefusesAllUntilItIsEnded` in `internal/sql/server/lost_test.go`. It was seen to
fail without the fix.

**Cost.** None.
