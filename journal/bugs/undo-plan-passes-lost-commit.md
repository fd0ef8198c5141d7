# The plan of an `undo` passes, though it needs a commit that a promotion lost

- **Root:** 2
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of replication below the primaries, at 9cc68fa.

**How it showed.** The plan exited 0, and `--yes` then failed with a missing chunk and named no ref.

**Cause.** The trial checked rights, protections and the default branch, and not that the targets were present.

**Fix.** The plan objects, and names the ref.

**Test.** `TestThePlanObjectsToACommitThatAPromotionLost` in `internal/dolt/undo`, seen to fail without the fix.

**Cost.** None.
