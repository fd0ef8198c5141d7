# A relay that is short of CPU sends a replica 50 kB in each of its turns

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** `TestReplicasGoBackToAStarvedRelayIfTheDetourFillsTheLink`, in 3 of 120 orders.

**How it showed.** One replica got a single bundle every 401 ms, and was whole after 9 s. Its siblings took 3 s.

**Cause.** Acknowledgements waited 400 ms for the relay itself to run. The bulk link took that for a full buffer, and cut its credit to
8 KiB at the start of every turn.

**Fix.** Each acknowledgement already had the caller's clock. The time that it waited on its way back no longer counts as lateness.

**Test.** `TestAServerThatWaitsForACPUKeepsItsCredit` and `TestAWrongClockAtTheCallerDoesNotFillTheBuffers` in `internal/replication/bulk`.

**Left.** A caller that is short of CPU still gets less credit, as it should. A server whose every turn is shorter than a round trip
takes its own wait for the link's.
