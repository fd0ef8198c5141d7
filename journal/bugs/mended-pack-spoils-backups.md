# A pack that had lost its end failed verify for ever, although its chunks were repaired

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of backups, at 49fb151c.

**How it showed.** `verify` kept ending with 2, through `gc --full` and restarts, and `promote` refused that node's
backups.

**Cause.** The short file stayed in the store, since little of it was garbage, and both commands check the lengths of
files.

**Fix.** A full pass rewrites such a pack. One is due after a repair that leaves such a pack, and `verify` on a running
node runs it at once.

**Test.** `TestAPackThatWasCutShortGoesOnceItsChunksAreRepaired` in `internal/store`.

**Cost.** A full pass reads the last byte of each pack.
