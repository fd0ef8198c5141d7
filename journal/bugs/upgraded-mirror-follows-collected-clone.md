# A mirror that has been quiet since an upgrade follows a collected clone

- **Root:** 4
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test with Dolt 2.3.0, at db34dfc.

**How it showed.** A clone of the source was collected and served in its place. A mirror that release 9cc68fa had begun deleted the
branches that the clone lacked.

**Cause.** A clone was known by its lack of `refs/internal/create`, but only if the cursor said that the source had had that. A cursor
gains that note with its next entry.

**Fix.** [A collection that the mirror did not watch](../evidence-of-a-restore.md#a-collection-that-nobody-watched) excuses no loss.

**Test.** `TestACollectionHidesNoRestoreFromAMirrorThatWasAway` in `internal/dolt/mirror/continuity_test.go`. Seen to fail without the fix.

**Cost.** A user's delete or force also pauses the mirror, if the source collects before the mirror is connected again.
