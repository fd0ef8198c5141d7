# A commit across a promotion never ends

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** A transaction was open at a follower during a promotion. Its `COMMIT` spun a core for good, and kept the turn
if it had one.

**Cause.** The check against rivals walked the promotion's hole of 10^15 positions by 64. So did the summarizers.

**Fix.** Both leave out the windows over a hole, and the check reads the log there in one step (`clearOf` in
`sql/vcs/summaries.go`). A transaction whose own position was lost in the promotion clashes. A search of the code for other
arithmetic on positions found only guesses at cost, which a hole makes choose the bounded way.

**Test.** `TestATransactionCommitsAcrossAPromotion`, which did not end before, `TestTheHoleOfAPromotionIsOneStepOfACheck` and
`TestSummariesGoOnAfterAPromotion`.

**Cost.** Up to 128 positions beside a hole have no summary.
