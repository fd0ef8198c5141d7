# A second `gc --full` beside a reader stops the writes

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run try of the fixes to SQL and to the erasure. It was in no release.

**How it showed.** On a disk of 600 MB with 170 MB free, `gc --full` beside an open transaction exited with 2. Run again beside the next reader, it left about 105 MB, and every write got error 1297 until that reader ended.

**Cause.** The fix of [erasure-beside-backup-stops-writes](erasure-beside-backup-stops-writes.md) took "no replaced file is held" for "no reader is there". That is also true after a pass that replaced none.

**Fix.** Before it borrows, an erasure writes a new manifest and waits up to 2 s until the store alone holds each pack. Readers that come later share the store's hold.

**Test.** `TestAnErasureThatCopiedNothingStillHeedsItsReader` in `internal/store`, seen to fail.

**Cost.** One manifest for each pass that borrows.
