# The old members form a group again after a replacement

- **Root:** 1
- **Grade:** 1
- **State:** fixed

**Found by** the simulation of the voters, and shown on real processes by an independent, model-run test, at 9cc68fa.

**How it showed.** One voter missed a replacement, the replaced one was emptied, and the third got a disk from before
it. With the old `voters` in their files they elected a leader without a confirmed row.

**Cause.** Nothing that the three had told this apart from a cold start with one empty disk, which must go on.

**Fix.** A voter keeps [a milestone](../a-milestone-outside-the-data.md) outside its data directory, and helps nobody to
lead who lacks that entry. What is left needs a machine that is rolled back whole, with its configuration: that is the
rest of [Q4](q4-old-disk-takes-writes.md).

**Test.** `TestTheMembersFromBeforeAReplacementFormNoGroup` in `internal/primary`, seen to fail without the fix.

**Cost.** One small file is written each second in which the log grows.
