# With a bound of its own, a transaction at a follower misses confirmed rows

- **Root:** 5
- **Grade:** 2
- **State:** fixed

**Found by** a model-run trial of the editors' tasks, before their release.

**How it showed.** After `SET @@relaychain_max_staleness = '2s'` and `BEGIN`, an `UPDATE` of a row that a primary had just confirmed
changed nothing, and succeeded. At a primary, or under the looser default, it changed the row.

**Cause.** Any such bound turned off the [`latest` view](../writing-at-a-follower.md#two-round-trips-not-one), so that a node that is cut off could still be read.

**Fix.** The follower does as a voter does: it tries for the latest position, and falls back on the bound only if that fails.

**Test.** `TestAConnectionsOwnBoundMakesNoTransactionStale` in `test/faults`, seen to fail without the fix.

**Cost.** A round trip for such a `BEGIN`, or 5 s while the node is cut off but within its own `max_staleness`.
