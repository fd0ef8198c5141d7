# A primary whose disk reads slowly holds up its own clients

- **Grade:** 3
- **State:** open

**Found by** [a run on separate machines](../the-brief-at-its-size.md#faults-at-15-a-second), with the leader's disk capped at 20 operations a second.

**How it shows.** At 15 changesets a second the lag rose to 16 s within 25 s, and 40 transactions got error 1297. Nothing was lost, and no answer was wrong.

**Cause.** A statement reads its chunks from its own node's disk, however long that takes. The lead moves away, but the writers stay connected.

**Fix.** None yet. The node could ask another voter for a chunk that its disk has not given within a few round trips, as it does for a damaged one. Failing `/readyz` would move only new connections.

**Test.** `TestSlowReadsOfAVotersDiskDelayNoClient` in `internal/verify/sim` has the expected failure.
