# Two promotions at the source make a mirror take the next delete for a restore

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the mirror's fixes, at 86852e7.

**How it showed.** After a failover and a failback that lost nothing, the mirror paused. It came with 5c96838, and was in no
release.

**Cause.** The cursor stayed in the old epoch while no ref changed, and a stamp names only its epoch's parent.

**Fix.** The cursor moves with the epoch. An epoch that a stamp cannot place is unknown, and not broken.

**Test.** `TestPromotionsThatLoseNothingDoNotPauseAMirror` in `internal/dolt/mirror/restores_test.go`. Seen to fail without the
fix.

**Cost.** One entry for each promotion at the source.
