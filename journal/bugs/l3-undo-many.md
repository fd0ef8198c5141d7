# Undoing the delete of 10,000 branches stops all writes for over a minute

- **Root:** 10
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of availability, at 9cc68fa.

**How it showed.** Writes were refused for 74 s, and reads for 41.

**Cause.** The search for a twin in another letter case passed over all the deleted refs that the store still had, for
each new branch.

**Fix.** An entry searches each prefix once. The answers are the same, so voters of both releases agree.

**Test.** `TestRestoringManyBranchesPassesTheirDeletesOnlyAFewTimes` in `internal/model/reflog/cost_test.go`. Without
the fix it read 16 million records, and now reads under 160,000.

**Cost.** None. One create still passes over the deletes under its prefix, until the store has merged them away.
