# A mirror whose user may no longer read the default branch goes on serving it

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of [a fresh fix](delete-then-revoke-pauses-mirror.md), at 2118e6ec. No release had it in this form.

**How it showed.** The grant for the default branch was revoked at the source. The mirror did not pause, the replicas served a frozen
branch, and choosing another default, as the status advised, deleted it.

**Cause.** A delete of the default branch is withheld, and that fix had stopped judging all withheld deletes.

**Fix.** Only one that the last round withheld too is passed over.

**Test.** `TestAHiddenDefaultBranchPausesTheMirror` in `internal/dolt/mirror/clusters_test.go`, seen to fail without the fix. The script
that showed it passes.

**Cost.** None.
