# A full voter stays out if a snapshot fits only in place of its old data

- **Grade:** 3
- **State:** open

**Found by** reading, as the cost of [another fix](full-voter-and-its-follower-stay-stale.md).

**How it shows.** After a large delete the present data would fit on the voter's disk, but not beside what that holds. It stays out until it gets room, or the others' history shrinks.

**Cause.** A voter empties itself only if the leader's whole store would fit. It does not know the size of a snapshot without the history.

**Fix.** None yet. The voters would have to report that size.

**Test.** `TestAFullVoterEmptiesItselfForASnapshotWithoutTheHistory` in `internal/primary/room` has the expected failure. It tests the decision, with no real disk.
