# A relay that restarts behind a link that is 6 s late never connects

- **Root:** 10
- **Grade:** 2
- **State:** fixed

**Found by** reading the code, and then a script, at 9cc68fa.

**How it showed.** After 130 s it was still at its old position.

**Cause.** Both ends gave a handshake 10 s, and a request for chunks 5 s.

**Fix.** After a timeout, a follower also measures the link with one handshake that may take 10 minutes. Dials, joins
and bulk transfers then allow for what it took. A server lets 256 handshakes at a time run past 10 s.

**Test.** `TestARelayThatRestartsBehindAVeryLateLinkCatchesUp` in `internal/verify/sim/stalls_test.go`, at 6 s and 90 s,
seen to fail without the fix. `TestOnlyAFewHandshakesMayBeSlow` in `internal/replication/peer`.

**Cost.** Strangers can hold 256 of a node's 8,192 connections for longer. The upstream must be upgraded too. A cold
read still fails after 10 s.

**Tries that failed.** A limit that doubles with each timeout was not built: it would delay every recovery from a cut
link.
