# With `discover = false`, a replica may never go back to a readmitted relay

- **Root:** 3
- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test of a fresh fix, at 98a6a40.

**How it showed.** relay-1 was forgotten, the replica's other relay died, and relay-1 was readmitted. The replica stayed
stale.

**Cause.** A follower takes nothing from a forgotten relay, and only that relay could have told it of the readmission.

**Fix.** None. Rules are not signed, so a follower that believed the relay would also believe the thief of its key. That
is the older and worse bug. The status now names the cure.

**Test.** `TestAReplicaThatCannotDiscoverHearsOfAReadmission` in `internal/replication/protocol`, an expected failure.

**Cost.** None.

**Known issue.** A follower with `discover = false` hears of `forget --undo` only through another upstream. If all those
are down, restart it.
