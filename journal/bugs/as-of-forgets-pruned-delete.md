# `AS OF` a pruned time gives another branch's rows once a deleted name is used again

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 41a8bc7. 9cc68fa has it too.

**How it showed.** `release` had rows of its own, was deleted, and was created again after the log had been pruned. `AS OF` the earlier
time then gave the rows that `main` had.

**Cause.** For a time before a branch's creation, commit dates answered without a check that the log reaches back to that time. So a
namesake in the pruned part went unseen.

**Fix.** Every answer for a branch needs the log to cover the time.

**Test.** `TestAsOfAPrunedTimeIsRefusedThoughTheBranchIsYoungerThanTheLog` in `internal/sql/server`, seen to fail without the fix.

**Cost.** A young branch gives 1049 for a pruned time, as an old one does. `BRANCH~0` still answers by commit dates.
