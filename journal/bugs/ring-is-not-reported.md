# Relays that list only each other are not reported as a `cycle`

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of replication below the primaries, at 9cc68fa.

**How it showed.** The relays borrowed an upstream for ever, or went stale, and listed no cycle.

**Cause.** A cycle was seen only in a path from a voter with no borrowed link. Such a ring has none.

**Fix.** While its path is empty or borrowed, a node with one listed upstream offers the chain of such nodes that ends
with it. A node that finds itself in an upstream's chain reports the cycle.

**Test.** `TestARingThatNoPathRunsThroughIsReported` in `internal/replication/protocol`.

**Cost.** A ring with no way to a voter is still not named if its members list several upstreams each.
