# After a push that lost a race, and a collection, that commit cannot be pushed

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the Dolt connector and the change feed, at 9cc68fa.

**How it showed.** Every try failed with "chunk is missing", for six hours.

**Cause.** The leftover upload counted as present, though what it built on had been collected.

**Fix.** An upload that is over a minute old is checked again before it answers for a chunk, and dropped if it is not whole.

**Test.** `TestALeftoverUploadStopsCountingOnceItsParentsAreCollected` in `internal/dolt/remote/leftovers_test.go`. Seen to fail
without the fix.

**Cost.** Such an upload is read again, at most once a minute.
