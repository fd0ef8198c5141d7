# One damaged chunk under the last write keeps an only primary down, and `promote` cannot help

- **Root:** 1
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of what is on disk and the operator's tools, at 9cc68fa.

**How it showed.** After a crash it exited at every start, and `promote --force` failed in the same way.

**Cause.** The write's bundle builds on that chunk, and the promotion passed over only missing chunks.

**Fix.** A promotion gives that commit up, lists it and keeps the rest, and the primary's last words say so. It does not
give up a confirmed write by itself. A voter that has no leader keeps its data and goes on trying.

**Test.** `TestAPromotionGivesUpAWriteThatBuildsOnADamagedChunk` in `internal/primary`, seen to fail with the fix taken
out. The script that first showed it passes.

**Cost.** None.
