# A spatial search waits 10 s for a disk that hangs

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [the fix for hung disks](../a-disk-that-hangs.md).

**How it showed.** A search that built boxes waited 10 s at a replica with a frozen disk, though its limit was 3 s.

**Cause.** It wrote its pages to their file with the patience that a write has.

**Fix.** It waits a second, and then keeps them in memory. Others do not wait while that write is overdue.

**Test.** `TestNoSearchWaitsForAFileThatHangs`, in `internal/sql/table/boxes`.

**Cost.** None.
