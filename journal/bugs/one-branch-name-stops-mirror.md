# One branch name that Dolt takes and the log refuses stops a whole mirror

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of users, grants, protections and the Dolt connectors, at 9cc68fa.

**How it showed.** After a push to `HEAD` at the source, no change of any branch arrived.

**Cause.** Only twins were withheld, so the whole entry was refused, again and again.

**Fix.** An invalid name is withheld as a twin is.

**Test.** `TestANameThatTheLogRefusesHoldsUpNothingElse` in `internal/dolt/mirror/capture_test.go`. Seen to fail without the fix.

**Cost.** None.
