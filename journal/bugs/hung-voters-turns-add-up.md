# The turns of a voter whose disk hangs add up

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [the leases](../a-turn-is-a-lease.md), on three voters.

**How it showed.** Six sessions at a voter with a hung disk each ran a 2 MB `UPDATE` over a hot row. A one-row `UPDATE` at the sound leader waited
for 8 s, and beside statements that only computed for 9 s. It now waits for 1.5 and 3.0 s.

**Cause.** Each of those sessions had 3 s in the leader's queue. Only followers and readers had lanes.

**Fix.** The holders of a voter that does not lead share a lane too (`sql/vcs/leases.go`).

**Test.** `TestOneHolderOfEachLaneIsInTheLeadersQueue`.

**Cost.** The next holder of that voter asks only once the last has ended, which adds a round trip in which others write. A statement that computes
for over 3 s at such a voter still loses each turn on a hot row, until it gives up.
