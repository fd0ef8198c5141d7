# An interrupted restore needs more room than a fresh one

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** With room for the backup and a third more, a restore that was interrupted at 85% failed with "no space left" at each further try.

**Cause.** Each file that is kept is [written again](resumed-restore-trusts-failed-sync.md), and takes its room twice meanwhile.

**Fix.** If the disk fills, the restore drops what the earlier one left, and starts over.

**Test.** `TestARestoreThatHasNoRoomForWhatWasLeftStartsOver`, in `internal/cli/bucket`.

**Cost.** On such a disk all is downloaded again.
