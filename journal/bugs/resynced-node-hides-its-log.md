# After a resync, `relaychain_log ... DESC` drops changes with no mark, and a hash from the node's own feed is "not found"

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** a test of replication below the primaries, model-run, at 9cc68fa.

**How it showed.** `relaychain_log ... DESC` left out 67 changes and the resync, and a hash from the node's own feed was
not found.

**Cause.** A resynced node has both the jump and the entries that it fills in later, and each reader got one or the
other by where it began.

**Fix.** A view lists its jumps. A falling scan takes each as a rising one does, and the search for a hash or a time
also reads the entries that were filled in.

**Test.** `TestEntriesThatWereFilledInAfterAResyncAreUsedAndHideNoJump` in `internal/sql/server/astime_test.go`. It was
seen to fail without the fix.

**Cost.** None.
