# A commit too big for the Raft log waits for the leader's disk

- **Grade:** 3
- **State:** open

**Found by** reading, when writes came to be [confirmed at the majority](../confirming-at-the-majority.md#what-still-waits-for-one-disk).

**How it shows.** The leader's syncs stall for a second, which is too short for it to give way. A small commit at another voter does not wait. One of 1.6 MB takes the whole second.

**Cause.** The chunks of a big commit go ahead of its entry, and a leader takes a command into its log only once all that it needs is on its own disk.

**Fix.** None yet. A leader would have to lead with an entry whose chunks only others have saved.

**Test.** `TestNoCommitWaitsForTheLeadersDisk` in `internal/primary` has the expected failure. It does not cover the 32 MB that may be unsaved, or a change of members.
