# Each transaction of 200 rows leaves its edits in memory

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of nodes under a cap on memory, at 10173b19.

**How it showed.** One client updated the same 2 MB between `BEGIN` and `COMMIT`. After 2,750 such transactions 6.7 GB were live. At a `memory_limit` of 512 MiB, error 3170 came from about the 330th on, and stayed.

**Cause.** A tree that was built ahead took "the runs that it lacks" as the end of the list of all runs. That end was empty, but it kept the whole list alive. The table went into the cache with it, and was weighed without it.

**Fix.** The rest of the list is copied. And a table that is stored is made anew from its root and its addresses, so no other remnant of edits can reach the cache.
The script now ends with 80 MB live after 1,500 transactions.

**Test.** `TestACommittedTransactionLeavesNoEditsInTheHeap` in `internal/sql/server`, seen to fail without the fix.

**Cost.** None.
