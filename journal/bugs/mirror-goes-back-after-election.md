# After an election, a mirror of another cluster follows a lagging node backwards

- **Root:** 4
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the Dolt connector and the change feed, at 9cc68fa.

**How it showed.** The new leader reached a lagging replica of the source, and a deleted branch returned.

**Cause.** The source's last position was only in the old leader's memory.

**Fix.** The cursor records the source's cluster, epoch and position with each entry.

**Test.** `TestANewLeaderWaitsForALaggingNodeOfAnotherCluster` in `internal/dolt/mirror/restores_test.go`. Seen to fail without
the fix.

**Cost.** The cursor has three more fields, and every entry of such a mirror now moves it.
