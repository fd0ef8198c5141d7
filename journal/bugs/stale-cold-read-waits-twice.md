# On a stale replica, a cold read by hash waits 20 s for a source, and not 10

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of replication below the primaries, at 9cc68fa.

**How it showed.** Error 1297 came after 20 s.

**Cause.** A statement remembers a read that failed, but not through an outdated view.

**Fix.** The view inside an outdated one is watched too.

**Test.** `TestAStaleNodeWaitsOnlyOnceForAChunkThatItCannotGet` in `internal/sql/server/stalethrough_test.go`, seen to
fail without the fix.

**Cost.** None.
