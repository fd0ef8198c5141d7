# A voter that awaits an import runs out of memory

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of memory caps, at 49fb151c.

**How it showed.** A voter on a line of 1 MB/s grew by 4.4 MB with each scattered update, and died under a cap of 2 GiB.

**Cause.** Every write that waited was kept unpacked, and the backlog was bounded in the bytes of patches.

**Fix.** Unpacked contents are a cache of 32 MiB. A write beyond it is checked as before, and unpacked again when it is applied. Nothing waits for the cache. The same run now peaks at 261 MiB, and the other voters at 290.

**Test.** `TestWritesThatWaitAreNotAllKeptUnpacked` in `internal/primary`.

**Cost.** A voter that is far behind unpacks each write twice.
