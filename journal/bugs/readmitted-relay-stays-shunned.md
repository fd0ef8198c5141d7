# With `discover = false`, a replica may never go back to a readmitted relay

- **Root:** 3
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of a fresh fix, at 98a6a40.

**How it showed.** relay-1 was forgotten, the replica's other relay died, and relay-1 was readmitted. The replica stayed
stale.

**Cause.** A follower takes nothing from a forgotten relay, and only that relay could have told it of the readmission.

**Fix.** A follower asks a relay that it shuns for the rules. The call goes up to a voter, which signs them with its
key. They count only if they are later than the follower's own, so a thief of the relay's key can neither forge nor
replay them. Believing the relay was the simpler way, and would have let that thief back in.

**Test.** `TestAReplicaThatCannotDiscoverHearsOfAReadmission` in `test/operations`, seen to fail without the fix,
`TestOnlyLaterRulesReadmitARelay` in `internal/replication/protocol` and `TestOnlyAPrimarysStatementIsBelieved` in
`internal/replication/peer`.

**Cost.** One more service, which every node on the way must have, and one more connection for each try of a forgotten
relay.
