# A stalled leader keeps the lead from two sound voters, of which one needs a snapshot

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of [the fix for two stalled disks](stalled-leader-gives-up-all-reads.md), at 431789e5. It came with that, and is in no release.

**How it showed.** A voter returned after 60 MB of writes, while the leader's filesystem was frozen. No write landed for 45 s.

**Cause.** The leader waited for a majority that was fit, and that voter waited for the leader's snapshot.

**Fix.** The leader asks only that the others could vote and take entries.

**Test.** `TestASnapshotLeavesAStalledLeaderForTheNextOne` in `internal/primary`.

**Cost.** None.
