# An archive that was cut off for a moment never copies what a promotion gave up

- **Grade:** 2
- **State:** fixed, and never released

**Found by** an independent, model-run test of the fixes to promotions.

**How it showed.** The relay with those commits returned while the archive's link was down for 3 s. The archive read them through until the
floor passed, and then had lost them.

**Cause.** A relay asked again only if it saw the nodes above it asking, which lasts as long as their copy.

**Fix.** It also asks again after any time without a way to the leader.

**Test.** `TestAnArchiveThatWasCutOffAsksAgainForWhatAPromotionGaveUp` in `test/faults`.

**Cost.** One more question after each such time, while the promotion is above the floor.
