# A follower is resynced although an entry has just brought it up to the floor

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** the simulator, once, in a full run of CI at a2eff72: "replica40 was resynced from position 5, although the floor is 5".
It did not repeat in a few dozen further runs. The cause was found by reading, and was later shown by forcing that order.

**How it showed.** A node that could have gone on entry by entry took a snapshot. Its feed would show one marked resync in place of
those entries. Nothing is lost.

**Cause.** An entry is admitted under the core's lock, and applied outside it. Between the two, an offer with a higher floor can start a
snapshot for the old position.

**Fix.** Before a snapshot is taken, the node waits for the entry in hand. If it has moved, it decides again. That first left
a gap: the node read its position once to decide, and again to note where it had decided. It now notes the earlier reading.

**Test.** `TestASnapshotIsRefusedOnceAnEntryHasOvertakenTheWishForIt` in `internal/replication/follower` holds an entry between
the two steps while the snapshot's job runs, and was seen to fail without the wait and without the check of the position.
`TestNoSnapshotIsTakenOnceAnEntryInHandReachesTheFloor` in `internal/replication/protocol` lands the entry after each
reading in turn, and failed for that gap. `TestANodeIsNotResyncedIfTheEntryInItsHandsReachesTheFloor` forces the order
in the simulator. Without the check of the position it fails with the very message that was first seen, in three runs of three.

**Cost.** Such a node waits half a second before it tries another snapshot.
