# One replica's slow clock takes a lone primary's past away from `AS OF` and `undo`

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes after 49fb151c. No release had it.

**How it showed.** The only replica started with a clock a day behind, and one write was made. All times of the last day were then refused for good.

**Cause.** [The followers' doubt](lone-clock-misleads-undo.md) gave that entry a margin of a day.

**Fix.** Such a margin reaches back only to the entry before.

**Test.** `TestAFollowersSlowClockPutsNoEarlierEntryInDoubt` in `internal/primary/machine`, seen to fail without the fix.

**Cost.** If it was the primary's clock that was fast, what it dated before any follower spoke is believed, as at 49fb151c. Times beside the entries that
were made during the disagreement stay refused.
