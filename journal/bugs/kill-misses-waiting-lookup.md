# A lookup that waits for its position cannot be killed

- **Root:** 9
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fix to `KILL`, at 7ab4afe.

**How it showed.** With `@@relaychain_min_position` ahead of the node, a `SELECT` by key was listed as `Sleep`, ignored
`KILL QUERY`, and got error 1297 after 10 s. `KILL` of its connection now waited that long too.

**Cause.** A lookup is listed as a process only once it takes long, or if its node reads through. Waiting for a position
or a proof was left out.

**Fix.** It is also listed if its session asks for a position, for `latest` or for a bound of its own, or has a write in
doubt. Listing every lookup would also cover a voter that has lost its majority, but at a cost to each lookup; that wait
ends by itself after 5 s.

**Test.** `TestALookupThatWaitsForAPositionCanBeKilled` in `internal/sql/server/lost_test.go`. It fails without the fix.

**Cost.** A context and a copy of the text for each lookup of such a session. That was not timed.
