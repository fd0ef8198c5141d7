# A mirror follows its source cluster's restore if a second epoch has begun there meanwhile

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 34803198. 49fb151c has it too.

**How it showed.** The source was restored, and `promote` ran twice while the mirror was away. The mirror then deleted a branch and
forced another, of which it had the only copy.

**Cause.** A root's stamp named only its epoch's parent, so [an older cursor could not be placed,](two-promotions-pause-mirror.md) and
deletes passed.

**Fix.** A stamp lists all epochs, and the mirror judges by the rule that followers use (`Head.Includes` and `Head.Excludes`).

**Test.** `TestARestoredClusterPausesAMirrorAfterAnyNumberOfPromotions`, seen to fail.

**Cost.** About 100 bytes in each root for each promotion. The source needs the fix too.
