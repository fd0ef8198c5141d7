# A procedure commits past another's change to a locked table

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** The holder of `LOCK TABLES ... WRITE` called `dolt_reset` or `dolt_merge` while another inserted. The reset
wiped the confirmed row unseen.

**Cause.** The locks were checked when the statement was admitted. A procedure then began a new transaction, and after a lost race
took a new view.

**Fix.** Each try at a change of refs checks the locks on its own view, and its proposal watches the locked tables' branches
(`sql/vcs/change.go`).
`CREATE DATABASE` and `DROP DATABASE` had the same gap.

**Test.** `TestNoProcedureCommitsPastAChangeOfALockedTable`, for seven calls, at a voter and at a follower, and
`TestNoDatabaseIsMadeOrDroppedPastAChangeOfALockedTable`.

**Cost.** A merge under table locks does not use the branch's queue.
