# `promote` gives up a commit that a running replica with `keep` has whole

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the core, at adbe729a. 9cc68fa has it too.

**How it showed.** A replica kept the branch of an import, had it whole, and could not be reached on its peer port. A relay that lacked
the commit was promoted with no `--force`, and the branch went back on the replica too.

**Cause.** [The objection](promote-gives-up-survivors-commit.md) passed over every node that keeps only some refs. By reading, such nodes
could also take all 64 places among the sources, since one that keeps little is soon whole.

**Fix.** A node tells an admin which refs it keeps, and the objection counts it for those. One that does not say counts for all.
Nodes that keep everything have half of the places to themselves, and those that keep nothing come last.

**Test.** `TestASurvivorThatKeepsSomeRefsMayHaveALostCommit` and `TestReplicasThatKeepLittleCrowdOutNoSourceOfALostCommit` in
`internal/cli/operate`, both seen to fail without the fix, and `TestAReplicaSaysWhichRefsItKeeps` in `test/operations`. The script passes.

**Cost.** A field `keeps` in the status of such a node. Beside one of 9cc68fa, giving up a commit may need `--force`.
