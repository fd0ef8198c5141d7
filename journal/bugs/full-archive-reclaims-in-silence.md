# An archive with no room for what a promotion gave up reports no problem

- **Grade:** 3
- **State:** fixed, and never released

**Found by** an independent, model-run test of the fixes to promotions.

**How it showed.** It held the floor until its hold ended, and the commits were then gone.

**Cause.** The failure was only logged for debugging.

**Fix.** It is a finding of the kind `disk`.

**Test.** `TestAnArchiveSaysThatWhatAPromotionGaveUpDoesNotFit` in `test/faults`.

**Cost.** None.
