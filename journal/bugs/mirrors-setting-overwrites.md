# The `mirrors` setting destroys a database's own writes without asking

- **Root:** 4
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the Dolt connector and the change feed, at 9cc68fa.

**How it showed.** With a source that had ever been collected, main was forced back and a branch deleted.

**Cause.** The setting recorded a running mirror, whose first round looked only for restores.

**Fix.** It records the phase `adopt`, in which a copy may only move forwards. Otherwise the mirror pauses.

**Test.** `TestTheSettingIsNoConsentToLoseTheClustersOwnWrites` in `internal/dolt/mirror/restores_test.go`. Seen to fail without
the fix.

**Cost.** A new first word in a mirror's record. The source's map of refs is read twice at the start.
