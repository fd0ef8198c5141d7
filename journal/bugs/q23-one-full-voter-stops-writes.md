# One full voter of three can stop all writes

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** reasoning in the project's own reviews, at 9cc68fa.

**How it showed.** Writes were refused though two voters had some room.

**Cause.** A full voter is outvoted only by a majority with ample room. Disks of one size fill out of step, so a bare
majority would leave one voter behind for good just before the next fills.

**Fix.** Pings also give the size to which each store could grow. That is the same for equal disks however they are
collected, so it tells a small disk from one at its peak. A full voter is outvoted by a majority that could hold a margin
more, which is an eighth of the disk or 256 MB. Disks that differ by less count as full together, since runs with a bare
majority [failed](../a-voters-full-disk.md).

**Test.** `TestOneSmallDiskStopsNoWritesWhileTheOthersHaveRoom` in `test/faults`, seen to fail without the fix, and
`TestOneFullVoterStopsNoMajorityThatHasRoom` in `internal/primary`.

**Cost.** None.
