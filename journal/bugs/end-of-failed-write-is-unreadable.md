# The end of a failed write fails a start or a seed

- **Grade:** 2
- **State:** fixed

**Found by** the audit in [Failed syncs](../failed-syncs.md), and once in 30 runs of an independent, model-run test on a failing device.

**How it showed.** After a write to a file had failed, its end could not be read. A `seed` or a start failed although `verify` passed, and nothing confirmed was lost.

**Cause.** A seed took whole files, and not the sizes that the manifest gives. A start reads the last file of the log to its end.

**Fix.** A seed copies a file whose end cannot be read, up to its size in the manifest. A flush that fails cuts the log's file back to where it began.
If the disk refuses that too, a start still reports damage, on purpose: it cannot tell that end from a bad sector under confirmed entries.

**Test.** `TestASeedLeavesOutTheUnreadableEndOfAFailedWrite` and `TestAFailedFlushLeavesNothingForAStartToRead`, in `internal/store`.

**Cost.** None.
