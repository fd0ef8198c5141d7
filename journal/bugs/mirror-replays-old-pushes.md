# A mirror jumps back over many changes and applies them a second time

- **Root:** 4
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the Dolt connector and the change feed, at 9cc68fa.

**How it showed.** On a collected server that took pushes, one SQL write made 13 changes on every replica: main went back, and
three deleted branches returned.

**Cause.** Dolt lists a journal only once it has a chunk. The mirror took "not listed" for "not begun", compared states meanwhile,
and then replayed the journal from its first root.

**Fix.** `search` in `landing.go` enters such a journal at the last root before its first chunk that equals the cursor's. No later
root can have been applied.

**Test.** `TestRootsFromBeforeAJournalWasListedAreNotTakenAgain` in `internal/dolt/mirror/restores_test.go`. Seen to fail without
the fix.

**Cost.** None.
