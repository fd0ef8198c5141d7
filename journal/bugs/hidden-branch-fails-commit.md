# A hidden branch fails a limited user's commit

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** A write to a hidden branch failed a `SERIALIZABLE` transaction that had read `dolt_branches`, and the error
named the branch.

**Cause.** Watches digested all refs, whatever the grants.

**Fix.** A watch sees only what the user may read (`sql/vcs/watches.go`). The proposal still watches all refs that match a
pattern, so a hidden write in its last round trip makes it try again.

**Test.** `TestHiddenBranchesNeitherFailAUsersCommitNorWaitForIt`.

**Cost.** None.
