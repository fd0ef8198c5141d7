# `SERIALIZABLE` and `FOR UPDATE` do not protect reads of diffs, logs and branches

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of transactions, at 49fb151c.

**How it showed.** Two `SERIALIZABLE` transactions each saw an empty `dolt_diff`, edited a row, and committed.
`dolt_branches ... FOR UPDATE` guarded nothing.

**Cause.** Only reads of rows joined the footprint.

**Fix.** Under protection, a read of history or of a list of refs watches those refs, and the entry of the commit
carries the watches (`vcs/watches.go`). So does a read of the rows of a tag or of `main~1`, under a locking clause or `SERIALIZABLE`.
The first fix left those out, though that name means another commit once its ref has moved.

**Test.** `TestProtectedReadsOfRefsAndHistoryAreChecked` and `TestAStatementWhoseProtectedBranchHasMovedRunsAgain`.

**Cost.** Such a transaction clashes with any move of those refs, and holds the turn for its commit. One that read the
history of another database's branch is refused, as for its rows.
