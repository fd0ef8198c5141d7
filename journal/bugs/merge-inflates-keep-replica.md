# A replica that kept only main needed more disk than one that kept everything

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of small disks, at 49fb151c.

**How it showed.** After 20 merges of ten scattered updates it held 160 MB, and its twin 11.

**Cause.** The history of each merged branch was loaded by hash, and stored whole.

**Fix.** [Edits become deltas as a stage is admitted](../deltas-at-admission.md). It now holds 10 MB.

**Test.** `TestAHistoryTakesTheSameRoomByEveryRoute` in `internal/store`.

**Cost.** See [the copy](copy-outgrows-its-source.md). The link still carries those chunks whole.
