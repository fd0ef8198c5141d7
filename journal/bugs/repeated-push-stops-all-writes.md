# A big push that is interrupted and run again stops all writes while it is transferred

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** a model-run test of the Dolt connectors, at 9cc68fa.

**How it showed.** Writes to other branches got 1180 after 10 s, for as long as the voters pulled the commit.

**Cause.** The first try had left the chunks on one voter. The second took them as present and shipped nothing, so the
others pulled them while the Raft log waited.

**Fix.** A push or a mirror lists the chunks that it builds on and does not bring, and a majority of the voters fetches
what it lacks of them before the entry is proposed.

**Test.** `TestAPushSpreadsWhatItBuildsOnBeforeItsEntry` in `internal/dolt/remote/spread_test.go`, and
`TestWhatAWriteBuildsOnReachesAMajorityBeforeItsEntry` in `internal/primary/progress_test.go`. Both use the new call, so
they cannot run on the old code; the script failed there.

**Cost.** One more connection to each other voter for each push or mirrored change, about three round trips. A new
service, `relaychain.spread.1`; a voter of 9cc68fa refuses it, and then pulls as before.
