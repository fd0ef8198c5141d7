# After a change of the URL to another node of the same cluster, a mirror merges a delete and a re-creation

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the Dolt connector, at adbe729a. 9cc68fa has it too.

**How it showed.** The followed node died, a branch was deleted and made again, and `mirrors` was pointed at another node. The
branch moved, and kept its incarnation.

**Cause.** Only a mirror that was already following [read the source's feed](q34-recreation-keeps-incarnation.md).

**Fix.** It is read whenever the source is the database that was last copied, and so also by `--follow` after a pause. `--yes` still
does without, so that it gets a mirror past a feed that cannot be read.

**Test.** `TestARecreationIsSeenThroughAnotherNodeOfTheSameCluster` in `internal/dolt/mirror/clusters_test.go`, seen to fail without the
fix. The script that showed it passes.

**Cost.** None.
