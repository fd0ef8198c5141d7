# `AS OF` a recent time gives error 1297 on a replica that lags by a moment

- **Root:** 8
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of leads from earlier tests, at cffe5d5.

**How it showed.** In a test of the SQL server, a statement that was a transaction of its own was told that it "reads a
position from before".

**Cause.** The statement waited until the node had reached the time, and then gave up, since it had taken its position
already.

**Fix.** If no earlier statement depends on that position, it takes a new one and runs again.

**Test.** `TestALoneAsOfWaitsUntilTheNodeHasReachedItsTime` in `internal/sql/server/astime_test.go`, which fails without
the fix.

**Cost.** None.
