# A short statement at a voter whose disk hangs runs 64 times, and clashes

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 790b9cba.

**How it showed.** A one-row `UPDATE` that read for 0.5 s, on a row that others wrote too, ended after 29 s with error 1213. It needed no disk.

**Cause.** Such a voter gave each turn back after 100 ms.

**Fix.** A turn that is granted while the disk is already stuck lasts 3 s. The voter also [leaves the balancer](../a-disk-that-hangs.md).

**Test.** `TestAVoterWhoseDiskHangsStillGetsShortTurns`, in `internal/primary`.

**Cost.** The branch's other writers may wait those 3 s. A longer statement there can still lose each turn. That is [open](long-statement-at-hung-voter-clashes.md).
