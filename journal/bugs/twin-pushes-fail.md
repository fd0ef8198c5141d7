# Pushes of one commit to different branches make each other fail with "checksum error"

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the Dolt connector and the change feed, at 9cc68fa.

**How it showed.** About 1 in 30 of such pushes failed.

**Cause.** A chunk was located with the length that it had in an upload, and served with the length that it had in the store.

**Fix.** An uploaded chunk is located as this node packs it. The URL has each length, and a chunk that the store has otherwise is
packed again.

**Test.** `TestALocatedChunkKeepsItsLengthWhenATwinPushStoresIt` in `internal/dolt/remote/leftovers_test.go`. Seen to fail without
the fix.

**Cost.** A URL is 4 bytes longer for each chunk.
