# One replica's slow clock takes a lone primary's past away from `AS OF` and `undo`

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes after 49fb151c. No release had it.

**How it showed.** The only replica started with a clock a day behind, and one write was made. All times of the last day were then refused for good.

**Cause.** [The followers' doubt](lone-clock-misleads-undo.md) gave that entry a margin of a day.

**Fix.** Such a margin reaches back only to the last entry whose time another clock confirmed.

**Test.** `TestAFollowersSlowClockPutsNoEarlierEntryInDoubt` in `internal/primary/machine`, seen to fail without the fix.

**Cost.** Times beside the entries that were made since then stay refused.

**Tried and failed.** Ending the margin at the entry before [believed what a fast primary had dated at its start](first-write-escapes-clock-doubt.md).
