# After a lone primary's fast clock is set right, a lagging replica answers `AS OF` with old rows

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the core, with clocks moved for single processes.

**How it showed.** A replica read `AS OF` a time while the primary's clock was an hour fast. For the next hour it gave old rows for
times by which newer ones were confirmed, whenever it lagged.

**Cause.** It remembered the primary's time as one by which all writes had landed.

**Fix.** A remembered answer serves only times that had also passed by the node's own clock. That is judged by the clock as it is now,
so one that was set back meanwhile does not count.

**Test.** `TestTheAnswerOfAFastClockServesNoLaterTime` in `internal/model/repo`, seen to fail without the fix.

**Cost.** A node whose clock is slow asks the primaries again for each time within its error.
