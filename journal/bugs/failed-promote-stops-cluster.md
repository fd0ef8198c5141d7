# A `promote` that fails has begun an epoch, and that relay then stops all primaries

- **Root:** 2
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of what is on disk and the operator's tools, at 9cc68fa.

**How it showed.** It failed for want of 4 MB and said that nothing was carried out. The primaries came back, and the
relay contradicted them.

**Cause.** The epoch's first entry was durable before the Raft log was made, and nothing kept the node from starting.

**Fix.** The room is checked first. From its first change a promotion leaves a note in the store, with which the node
starts only as a primary and only once all is done. A later failure is reported as half done.

**Test.** `TestAPromotionIsRunAgainAfterAPowerLossAtAnyWrite` in `internal/primary`, seen to fail with the fix taken
out. The script that first showed it passes.

**Cost.** None.
