# One full voter of three can stop all writes

- **Root:** 1
- **Grade:** 3
- **State:** open

**Found by** reasoning in the project's own reviews, at 9cc68fa.

**How it showed.** Writes were refused though two voters had some room.

**Cause.** A full voter is outvoted only by a majority with ample room. Disks of one size fill out of step, so a bare
majority would leave one voter behind for good just before the next fills.

**Fix.** None. Earlier runs with a bare majority [failed](../a-voters-full-disk.md).

**Test.** `TestOneFullVoterStopsNoMajorityThatHasRoom` in `internal/primary` shows it.

**Cost.** None.

**Known issue.** One full primary stops writes if the others have under a quarter of their disks, or 1 GB, to spare.
Free some space on any of them.
