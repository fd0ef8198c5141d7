# A mirror of another cluster takes a collection for a restore

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the Dolt connector and the change feed, at 9cc68fa.

**How it showed.** After its primary was down during a delete and a collection at the source, the mirror paused.

**Cause.** The source's last position was only in memory.

**Fix.** The cursor has it, and a later position of the same history is proof enough.

**Test.** `TestANewLeaderCatchesUpWithAClusterThatHasCollected` in `internal/dolt/mirror/restores_test.go`. Seen to fail without
the fix.

**Cost.** None.
