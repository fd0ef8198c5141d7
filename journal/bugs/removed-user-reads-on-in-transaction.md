# A removed user reads on in an open transaction on a node that is cut off

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** a model's reading of the fix for [j1](j1-removed-user-reads-on.md), at b8a9ce9.

**How it showed.** `user remove` and `wait` had succeeded. A transaction that had begun on a cut-off replica still read
any table of its position, for up to `max_transaction_age`. A Dolt fetch that had begun could go on for as long as it
liked.

**Cause.** Staleness was checked only when a view was opened, while the rights of each later request came from the
node's old list of users.

**Fix.** `Bounded.CheckUsers` refuses each statement that uses the position, and each Dolt call and download, of a user
of the cluster while the node is past its limit. The transaction stays open, and goes on after the next proof.

**Test.** `TestAnOpenTransactionDoesNotOutlastANodesKnowledgeOfTheUsers` in `test/operations`, seen to fail without the
fix, and `TestAFetchDoesNotOutlastANodesKnowledgeOfTheUsers` in `internal/dolt/remote`.

**Cost.** Such a user's open transaction or clone gets errors during an outage that is longer than `max_staleness`, or
than `max_staleness_cap` if that is set.
