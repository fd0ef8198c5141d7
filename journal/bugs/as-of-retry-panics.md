# A fast lookup `AS OF` a recent time on a follower gives error 1815

- **Root:** 8
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test under faults, at 4d33765. No release had it.

**How it showed.** "sync/atomic: store of nil value into Value", three times in two storms. The node went on.

**Cause.** The second run of [a lone `AS OF`](lone-as-of-does-not-wait.md) puts the session back as the statement found
it, which only the general path had noted.

**Fix.** Every statement notes that as it enters.

**Test.** `TestALoneAsOfWaitsUntilTheNodeHasReachedItsTime` in `internal/sql/server/astime_test.go`, which fails without
the fix.

**Cost.** Four loads for each lookup.
