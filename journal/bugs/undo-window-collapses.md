# One moment with a tight disk drops six of seven days of history

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run reading of the code, at 49fb151c.

**How it showed.** In a test with five days of history, one report of a tight disk took all of it above `min_history`.

**Cause.** The leader dropped the longer history altogether.

**Fix.** It gives up the oldest day, and another every 15 minutes while a disk stays tight, or every minute if that is nearly full.

**Test.** `TestATightDiskTakesADayOfHistoryAtATime` in `internal/primary`.

**Cost.** A disk that needs all six days back waits 5 minutes longer for them.
