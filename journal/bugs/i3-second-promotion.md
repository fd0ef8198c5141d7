# A node that had more is resynced after a second promotion, and a deleted branch returns

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run review of promotion and backups, at 9cc68fa.

**How it showed.** A replica with more than the promoted node stayed away until a second promotion and pruning. It took
a snapshot, and showed a branch whose delete it had shown.

**Cause.** An epoch named only its parent.

**Fix.** Every head lists its earlier epochs, and offers and snapshots carry the list. See [A position is used
once](../a-position-is-used-once.md).

**Test.** `TestANodeThatHadMoreStopsAfterTwoPromotions` in `internal/verify/sim`, and
`TestAClusterThatAnEarlierReleasePromotedOpensWhole` in `test/operations`, seen to fail with the fix taken out. The
script that first showed it passes.

**Cost.** A node that is two promotions of an earlier release behind, and below the floor, is not resynced.
