# A promotion drops a source of the log after 5 s, and goes on without a word

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run reading, at 62e3f35c, and then a test.

**How it showed.** A new replica was promoted, and the only node with the old log was silent at its peer port. The plan did not say that the copy had failed.
`promote` objected only if a named relay was absent or lagged, as in the test, and then told the operator to start a node that was running.

**Cause.** `SalvageLog` dropped a source that gave nothing in its turn, and every error with it. The plan objected only if its own 30 s had run out.

**Fix.** `SalvageLog` fails unless the log reaches the floor or every source has given all that it has. That covers a refused connection and a full disk too.
A source that failed is asked again as long as any source makes progress. The plan keeps the reason, and `promote` refuses without `--force`. A node with no
data is no source.

**Test.** `TestASalvageOfTheLogNamesASourceThatGaveNothingInItsTurn` in `internal/replication/transfer`, `TestAPlanSaysThatASourceOfTheLogFailedBeforeItsTimeRanOut` in
`internal/primary/promotion`, and `TestAPromotedReplicaThatHadNotFilledInItsLogLeavesARelayItsHistory` in `test/faults`.

**Cost.** A silent source takes 5 s of each round, not only of the first. A source that lags behind the start of the node's log counts as failed.
