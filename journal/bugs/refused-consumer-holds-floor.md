# A feed consumer that only gets 410 stops the pruning of the whole cluster

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run check of clients' records under faults, at 9cc68fa.

**How it showed.** The floor stood at 4 of 124, held by a healthy replica.

**Cause.** Each request pinned the floor for 10 s before it was checked.

**Fix.** The pin outlasts the request only if that was given events, or waits at the head.

**Test.** `TestAReaderOfPrunedHistoryHoldsNoFloor` in `internal/replication/follower`, seen to fail without the fix.

**Cost.** None.
