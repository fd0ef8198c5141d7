# While no relay answers, a promotion gives up a deleted branch that a running replica has

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the [promotion's refusals](promotion-takes-silence-for-absence.md), at 5d66cd27.

**How it showed.** The only relay was down while a branch came and went, and still was when a replica that had collected the branch was promoted. Another
replica ran, and had it. `promote` went on without `--force`, and `undo` then said that a promotion had lost the commit, also after the relay had returned.

**Cause.** `collectedCommits` asked the replicas only for what came after the last entry of a relay in touch. With no such relay it asked for nothing, in the hope
that an absent one had it all. Nor did it ask for what came before the start of a relay's log.

**Fix.** It asks for every commit outside the stretch that the relays in touch have.

**Test.** `TestAPromotionAsksTheReplicasForOldCommitsWhileEveryRelayIsDown` in `test/faults`, and `TestAPlanAsksForTheCommitsThatNoRelayInTouchHas` in
`internal/primary/promotion`.

**Cost.** While the relays are down, a replica asks each survivor for each branch that it has collected. With 2,000 that nobody had, and two survivors on loopback,
the promotion took 3.3 s. If it has no room for history, or the asking takes over 30 s, it needs `--force`, as it does beside a relay that lags. In a cluster
without relays nothing changes: the history ends at the promotion, and the plan says so.
