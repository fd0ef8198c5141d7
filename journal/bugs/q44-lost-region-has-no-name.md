# After all primaries restart, a lost region alerts under no name

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** a model's reading of the journal, at 9cc68fa.

**How it showed.** A follower that is down has no upstream in the status, so its alert names no relay.

**Cause.** Only a leader's memory has the followers' routes.

**Fix.** The roster keeps the first upstream that each member lists. The leader commits it with the followers' progress, within 5 s
of hearing it. A leader that has never heard a member places it by that.

**Test.** `TestALostReplicaKeepsItsPlaceThroughARestartOfAllPrimaries` in `test/operations/gauges_test.go`.

**Cost.** One optional field in the roster and in its command. An earlier release drops it, and nothing is decided by it.
