# A data directory that was just moved is lost in a power cut

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test, first in a storm of faults.

**How it showed.** A lone primary's directory was moved to another disk with `mv`. The node started, and confirmed 50 writes. After a power cut every moved file was empty.

**Cause.** A start synced the directory and the end of the log, but took the other files for durable.

**Fix.** It syncs every file that the manifest names, and the directory's parent.

**Test.** `TestAStartMakesDurableWhatWasJustCopiedIntoPlace`, in `internal/store`.

**Cost.** One sync for each file at a start.
