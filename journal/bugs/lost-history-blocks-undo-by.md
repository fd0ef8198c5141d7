# `undo --by` of a new change is refused while a promoted replica asks for old commits

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes. It came with [an earlier one](promoted-replica-strands-relay.md), and is
in no release.

**How it showed.** With 2,000 commits that nobody had, and a relay 60 ms away, it was refused for over two minutes.

**Cause.** Each commit was asked for in a round trip of its own, and every `undo` waited for all.

**Fix.** One request asks for 256. Only an `undo` to before the promotion waits.

**Test.** `TestOnlyAMomentBeforeAPromotionWaitsForTheRelaysHistory` in `internal/primary`, seen to fail without the second part.

**Cost.** None.
