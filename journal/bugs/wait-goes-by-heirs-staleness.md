# After a promotion, `wait` passes while a joined replica still shows the old state

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of promotions, at 49fb151c.

**How it showed.** The primary and a joined replica had a `max_staleness` of 30 s, and the promoted relay one of 3 s. `wait` for a delete passed within seconds, and the replica went on showing the branch.

**Cause.** The new leader allowed for unknown replicas by its own limit, while they had the old leader's.

**Fix.** The log has the primary's limit from the first token on, and a promoted node waits out the longer of the two. It is a ref of its own, which earlier releases ignore.

**Test.** `TestAfterAPromotionWaitOutlastsAJoinedReplicaThatIsLooserThanTheHeir` in `test/operations`.

**Cost.** One entry before the first token, and one for each later change of the limit.
