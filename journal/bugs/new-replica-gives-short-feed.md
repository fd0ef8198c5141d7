# A new replica answered the feed from its start with no events

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the change feed, at 49fb151c.

**How it showed.** While a new replica took its first copy, `relaychain log --last 50` printed nothing and ended with 0,
and `/v1/log` without `after` gave no events.

**Cause.** Both began at the oldest entry that the node had so far, so nothing made it fill in its log.

**Fix.** A request without `after` waits for the log, or gets 503. `relaychain log` makes such a request before it
settles for a later start than was asked for.

**Test.** `TestTheFeedFromItsStartWaitsForTheLogOfANewNode` in `internal/node/httpapi`.

**Cost.** Such a request may wait up to 10 s, and the command makes up to two more.
