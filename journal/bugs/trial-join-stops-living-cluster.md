# A replica that joins a backup on trial is sent to the living relays, and stops the living primaries

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at adbe729a. No release had it.

**How it showed.** `join` at a promoted backup wrote a living relay as the replica's upstream. The replica showed the living
cluster's rows. If that relay was down for a moment, the replica took the trial's epoch and then reported it to the living
primaries, which stopped as `contradicted`.

**Cause.** The roster had come to keep each relay's address, for a new leader that has not heard it yet. A backup has the roster, and a
promotion kept those addresses.

**Fix.** A promotion drops them, so only a relay that has reported in the new epoch is given out. It keeps the followers' HTTP
addresses, which a later `promote` only prints.

**Test.** `TestANewLeaderKnowsTheAddressOfARelayThatItHasNotHeard` in `internal/replication/roster`, seen to fail without the fix.
The script passes, and `token --upstream` of a living relay is refused at the trial.

**Cost.** Until a relay has reported after a promotion, a replica that joins follows the primary.
