# `seed` fails on a node with many files, and calls the copy damaged

- **Grade:** 3
- **State:** fixed, and never released

**Found by** an independent, model-run test of the operator's tools, on the fixes that followed 49fb151c.

**How it showed.** With 121 files and a limit of 256 descriptors, every `seed` failed.

**Cause.** The copy is now checked in the node's process, and took half of the descriptors, as the node's own store does.

**Fix.** A copy keeps a sixteenth as many files open, and opens its other packs and old log for each read.

**Test.** `TestADirectoryWithTooManyPacksStartsAndJoinsThem` and `TestASeedWithManyFilesOfLogOpensBesideItsStore` in `internal/store`.

**Cost.** The check is slower for those files. That was not measured.
