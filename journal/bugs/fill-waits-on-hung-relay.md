# A replica stays incomplete for as long as its relay's disk hangs, beside a whole relay

- **Root:** 10
- **Grade:** 2
- **State:** fixed

**Found by** a model-run test of storage and pruning, at 9cc68fa. The simulator met the same once in many runs of seed
96, with the voters lost.

**How it showed.** After 60 s the replica was not whole, and its status advised a promotion.

**Cause.** Neither a load nor a shipment ended while its source said that it was alive. The same holds in a ring of
relays that have lost the voters, where each hop waited 30 s for its own request.

**Fix.** Loads, shipments and copies leave a source that gives nothing. The status no longer advises a promotion. See
[judging a source by its data](../judging-a-source-by-its-data.md).

**Test.** `TestAFillLeavesASourceThatGivesNothing` in `internal/verify/sim/stalls_test.go`, and
`TestAShipmentLeavesASourceThatIsAliveAndGivesNothing` in `internal/replication/transfer/waits_test.go`. Both were seen
to fail without the fix.

**Cost.** The chunks that were asked of the stalled source may come twice.
