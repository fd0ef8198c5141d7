# After all primaries restart, a lost region alerts under no name

- **Root:** 11
- **Grade:** 3
- **State:** open

**Found by** a model's reading of the journal, at 9cc68fa.

**How it showed.** A follower that is down has no upstream in the status, so its alert names no relay.

**Cause.** Only a leader's memory has the followers' routes.

**Fix.** None yet.

**Test.** `TestALostReplicaKeepsItsPlaceThroughARestartOfAllPrimaries` in `test/operations/gauges_test.go`, an expected failure.

**Cost.** None.

**Known issue.** After all primaries have restarted, the alert for followers that were already down names no relay. Look them up
in `relaychain status`.
