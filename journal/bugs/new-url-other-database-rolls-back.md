# A new URL in `mirrors` that names another database of the same cluster is taken for the same source

- **Root:** 4
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the Dolt connector, at adbe729a. 9cc68fa has it too.

**How it showed.** Given the URL of an older copy in its source cluster, the mirror forced main back, deleted a branch and brought
another back, with no pause.

**Cause.** The cursor has the cluster and a position, which all its databases share. So any of them was proven to be later.

**Fix.** The database's recorded origins begin with the one that it was last copied from, and the new source must be that one. Otherwise
it gets the checks of a first copy.

**Test.** `TestAnotherDatabaseOfTheSameClusterIsAnotherSource` in `internal/dolt/mirror/clusters_test.go`, seen to fail without the fix.
The script that showed it passes.

**Cost.** None.
