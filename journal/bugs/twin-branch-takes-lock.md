# A locking read AS OF a branch locks another at the same commit

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** A transaction read two branches that were at one commit `AS OF` their names, `FOR UPDATE`. Two withdrawals both
committed.

**Cause.** The read found its branch by the hash of the commit, and kept the last that matched.

**Fix.** A read by name stands in for that branch. One by hash stands in for all that were read at that commit
(`sql/vcs/protect.go`).

**Test.** `TestAReadAsOfABranchLocksThatAndNotItsTwin`.

**Cost.** None.
