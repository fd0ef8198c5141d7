# A wholly new tag pauses the mirror of a quiet database

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the mirror's fixes, at 86852e7.

**How it showed.** After a quiet `min_history`, a tag and a collection during a restart paused the mirror. It came with 5c96838,
and was in no release.

**Cause.** Any name of which the pruned log could not tell was taken for a return.

**Fix.** A target or a working set that is dated after the pruned part of the log cannot have been deleted in it. That compares
the source's clock with the log's, across at least `min_history`.

**Test.** `TestNewWorkAfterAQuietTimeIsNoReturn` in `internal/dolt/mirror/restores_test.go`. Seen to fail without the fix.

**Cost.** None.
