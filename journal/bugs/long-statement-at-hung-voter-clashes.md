# A statement of over 3 s on a busy row clashes at a voter whose disk hangs

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test of [the fix for hung disks](../a-disk-that-hangs.md).

**How it shows.** An `UPDATE` that computes for 3.5 s and needs no disk loses its turn five times, and ends with error 1213.

**Cause.** The voter cannot tell a holder that computes from one that waits for the disk, so it [gives each 3 s](hung-voter-clashes-autocommit.md).

**Fix.** None yet. The disk's watch would have to know whose call is waiting. `/readyz` keeps a balancer's clients away from such a voter.

**Test.** `TestAStatementThatOnlyComputesKeepsItsTurnAtAVoterWhoseDiskHangs` in `internal/primary` has the expected failure. It shows the lost turn, and runs no SQL.
