# A query that times out just after `BEGIN` at a distant leader ends the transaction

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of distant primaries, at 49fb151c.

**How it showed.** Within a round trip of `BEGIN`, error 3024 rolled the transaction back, and `COMMIT` got 1213.

**Cause.** The end of the statement's wait was taken for a failure to confirm the early view.

**Fix.** The view stays unconfirmed, and the next statement waits again.

**Test.** `TestAQueryThatTimesOutBeforeItsViewIsConfirmedLeavesTheTransactionOpen` and
`TestAnEarlyViewOutlastsAWaitThatIsCalledOff`.

**Cost.** None.
