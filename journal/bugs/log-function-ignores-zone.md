# The function `dolt_log` gives its dates in UTC

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL, at d7880a28.

**How it showed.** At +09:00 they were nine hours before those of the table `dolt_log`.

**Cause.** Only the tables had been changed to follow the session's zone.

**Fix.** The function's rows are converted too.

**Test.** `TestTheTimesOfHistoryAreInTheSessionsZone`, seen to fail.

**Cost.** None.
