# On a node with a slow clock, AS OF a time within a resync gives the state after it

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** model-run reading, while entries got [their times from the middle clock](../dating-by-the-middle-clock.md).

**Cause.** `AS OF` and `undo` refuse the times before a resync's own, and take all later ones to be after the jump. That
time came from the clock of the node that made the resync, so it could lie before entries that the jump skipped.

**Fix.** A snapshot already had the time of its last entry. The resync takes that, or the node's own time if that is later.
The later of the two refuses no less than before, and also covers a last entry whose time has a margin.

**Test.** `TestAResyncIsNotDatedBeforeTheEntriesThatItSkips` in `internal/replication/transfer`.

**Cost.** None. If the sender knows no time for its last entry, [the resync is undated](resync-without-a-time.md).
