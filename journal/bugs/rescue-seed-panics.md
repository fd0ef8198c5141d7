# `seed` cannot save a node whose directory was deleted under load

- **Root:** 1
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of [the rescue](../files-that-lose-their-names.md), before its release.

**How it showed.** The directories of all three voters were deleted while a client inserted rows. Nothing more was confirmed, and the leader kept
its open files, which were the last copy. `seed` then failed with a nil pointer, in four runs of four.

**Cause.** The rescue runs the ordinary flush in a stand-in for the store, which had no state. A flush reads that state only for a chunk that
edits another which is itself stored as a delta. Every table that is written steadily has such chunks, but the tests had three rows.

**Fix.** The stand-in has the state that is being saved. The living store's own would be wrong, since a base must be among the copied files.

**Test.** `TestASeedOfADeletedDirectoryHasEverythingWhateverWasFlushed` in `internal/store` mixes edits, flushes and collections at random before
the delete. It was seen to fail without the fix.

**Cost.** None.
