# A relay whose disk is full of history cannot be promoted

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the core, at 55d2a0c8. 49fb151c has it too.

**How it showed.** An import that did not fit came and was deleted. The relay served all live rows, but `promote` failed for room, even with `--force`.

**Cause.** A promotion fetched every commit of the node's gap, also of deleted refs, and a full disk was fatal.

**Fix.** Once all refs are whole, the rest is fetched [only within the room for history.](sound-replicas-promotion-fetches-deleted.md) While a ref's commit is on no
survivor, a full disk still refuses the promotion, since any old commit may be the one that the ref must go back to.

**Test.** `TestAPromotionNeedsRoomOnlyForWhatItsRefsReach` in `internal/primary/promotion`, seen to fail.

**Cost.** A node with under 2 GB spare, or half of a smaller disk, leaves those commits to the other relays, and [needs `--force` for that](tight-promotion-drops-deleted-commits.md).
