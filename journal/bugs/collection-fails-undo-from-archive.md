# A collection on the primary failed an `undo` from an archive

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of archives, at 99fde85b. 49fb151c has it.

**How it showed.** The error said that a chunk was missing. A second try worked.

**Cause.** The fetch skips chunks that the voter still has as garbage, and a pass removed those before the entry was made.

**Fix.** The undo then fetches again into a new stage, within its 20 tries.

**Test.** `TestAnUndoFromAnArchiveOutlastsACollection` in `internal/dolt/undo`, seen to fail without the fix.

**Cost.** The data crosses the link twice in that case.
