# Promoting a replica that had been full deleted main, although it had the data

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of small disks, on the fixes that followed 49fb151c.

**How it showed.** A full replica pruned its log across a gap, and kept main as of the gap's start. `promote --force`
deleted main.

**Cause.** A promotion looked for the commit to go back to only in the log. [Pruning across a
gap](tombstones-fill-replica-for-good.md) moves that to the manifest. No release pruned so on a replica.

**Fix.** The promotion begins with the commits in the manifest, which has one for every such ref.

**Test.** `TestABranchGoesBackAlthoughAFullDiskHasPrunedItsMoves` in `internal/primary/promotion`.

**Cost.** The manifest grows with the refs that move while the disk is full.
