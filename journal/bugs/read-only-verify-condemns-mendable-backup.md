# `verify` on a read-only mount fails a backup that parity mends

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run try of the fixes to memory and backups. It was in no release.

**How it showed.** With one wrong bit in a backup's index, `verify --data` passed on a writable mount. On a read-only one it exited with 2, and said only "read-only file system".

**Cause.** It wrote the mended run again, though the store was read-only.

**Fix.** A read-only store leaves that to the restored node.

**Test.** `TestAReadOnlyStoreIsWholeIfParityMendsItsIndex` in `internal/store`.
