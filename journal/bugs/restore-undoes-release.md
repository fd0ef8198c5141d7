# A mirror follows a restore that lost only a fast-forward and new branches

- **Root:** 4
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the Dolt connector and the change feed, at 9cc68fa.

**How it showed.** After `dolt backup restore`, main went back and a release branch was deleted on every replica.

**Cause.** A loss counted only if the source lacked the old head, and these changes had made no commit.

**Fix.** The rule in [evidence-of-a-restore](../evidence-of-a-restore.md). A source that has lost the cursor without a collection
may undo nothing recent.

**Test.** `TestNoKindOfRestoreBringsARefBackOrMovesOneBackwards` in `internal/dolt/mirror/restores_test.go`. Seen to fail without
the fix.

**Cost.** None.
