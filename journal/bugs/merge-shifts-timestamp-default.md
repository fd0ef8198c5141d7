# A merge shifts a `TIMESTAMP` default in a repeated hour

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** a model-run test of leads from earlier tests, at cffe5d5.

**How it showed.** In `America/New_York`, a row from a branch that lacked the column got 05:30 UTC for a default of
06:30 UTC. An `INSERT` that needed the default was refused.

**Cause.** The default was printed in the session's zone and parsed again, and that text means two instants.

**Fix.** A constant default is taken as the instant that is stored.

**Test.** `TestADefaultInTheRepeatedHourKeepsItsInstant` in `internal/sql/compat/mergedvalues_test.go`, which fails
without the fix.

**Cost.** None.
