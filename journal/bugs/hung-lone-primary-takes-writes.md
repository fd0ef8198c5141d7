# A lone primary whose disk hangs takes writes, and leaves each in doubt

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [the fix for hung disks](../a-disk-that-hangs.md).

**How it showed.** Though the disk had hung for 12 s, each small write waited 10 s and got 1180. The manual promised 1297.

**Cause.** Only shipments and a stage's files asked whether the disk hangs.

**Fix.** A write is refused before it is proposed if a call has taken 10 s, the Raft log's own write is stalled too, and the other voters are no majority. One long sync of a merge is not enough, since the log may still work.

**Test.** `TestASmallWriteIsRefusedOnlyIfItWouldWaitForTheDiskThatHangs`, in `internal/primary`.

**Cost.** Each proposal looks at the disk's watch, which was not measured. In one run on a real disk the refusal took 5 s, after a write that was in doubt. The writes that first meet the hang still get 1180, and the manual now says so.
