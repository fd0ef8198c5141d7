# Each change of leader gives up another day of history while a disk is tight

- **Grade:** 3
- **State:** fixed, and never released

**Found by** an independent, model-run reading of the core.

**How it showed.** A rolling restart of three primaries would have dropped three days at once.

**Cause.** Only the leader knew when the last day was given up.

**Fix.** A new leader that finds the log shortened waits one pause before its first step.

**Test.** `TestATightDiskTakesADayOfHistoryAtATime` in `internal/primary`.

**Cost.** After an election, room comes up to 15 minutes later, or one minute if a disk is nearly full.
