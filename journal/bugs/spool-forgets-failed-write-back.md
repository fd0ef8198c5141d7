# A stage is saved although its spool failed to write

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run reading, at 62e3f35c.

**How it showed.** In a test on a disk that fails as Linux does. A write-back of a shipment's pack failed, and saving the stage then succeeded. A later stage resumed from it and was
admitted, so after a power loss chunks of a durable commit failed their checksums.

**Cause.** A write-back takes the file's error, which Linux reports only once. The put that got it failed, but nothing remembered it for the sync.

**Fix.** Each file of the store makes its syncs and write-backs one at a time, and keeps the first failure. See [the audit](../failed-syncs.md).

**Test.** `TestAStageIsNeitherSavedNorAdmittedAfterItsSpoolFailedToWriteBack` and the seeded `TestNoFailedSyncIsTrustedLater` in `internal/store`, both seen to fail without the fix.

**Cost.** A lock for each 256 kB. The shipment's chunks are fetched again after such a failure.
