# The first `gc --full` can leave a deleted big commit

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test.

**How it showed.** A commit of 5 MB was deleted with its branch, and the floor passed it. `gc --full` then counted no file as left, but in 9 of 14 runs
one voter that did not lead still had its 1,300 chunks. A second `gc --full` removed them.

**Cause.** A shipment leases the chunks that it brought. An erasure first drops the idle shipments, but that only told their tasks to end.
The pass began before a task had run, and shaded its lease. A follower's pass on a full disk had the same race.

**Fix.** `Exchange.MakeRoom` returns once those leases are released.

**Test.** `TestAPassAfterMakeRoomTakesTheChunksOfIdleShipments` in `internal/replication/transfer`. Without the fix it failed in the first of its 50 rounds, five times of five.
