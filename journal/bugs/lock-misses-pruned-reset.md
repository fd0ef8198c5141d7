# A transaction that only locks misses a commit that was reset and pruned

- **Grade:** 3
- **State:** fixed

**Found by** reading, in the design of [one check before a commit](../one-check-before-a-commit.md).

**How it showed.** A rival changed a row that was read `FOR UPDATE`, and reset the branch. Once the log was pruned past both, `COMMIT` succeeded.

**Cause.** Past a gap in the log only the group knows whether a branch was forced, and it is asked by an entry. Such a transaction makes none.

**Fix.** It clashes if its check has met a gap.

**Test.** `TestATransactionThatOnlyLocksClashesWithAPrunedReset`, in `internal/sql/server`.

**Cost.** One that outlasts `min_history` may get 1213 though nothing was reset.
