# A relay's key can report under any follower's name

- **Root:** 3
- **Grade:** 2
- **State:** open

**Found by** reasoning, in the journal of 9cc68fa.

**How it showed.** Such reports can hold the floor, force resyncs, or keep followers from their names.

**Cause.** Reports are not signed, and with `discover` any follower may lawfully report through any relay.

**Fix.** None. It needs each follower to sign its reports and the leader to know every follower's key, which is a new
protocol. `forget` of the relay ends it, and now outlasts restarts and promotions.

**Test.** `TestARelaySpeaksOnlyForTheNodesBelowIt` in `internal/replication/protocol`, an expected failure.

**Cost.** None.

**Known issue.** Whoever steals a relay's key can report under other followers' names, and give a false history to those
that dial it, until that relay is forgotten.
