# A replica that fills in from a courier needs ten times the room, and never gets whole

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the core. 49fb151c has it.

**How it showed.** With the region's relay down, an empty replica could not fit a store of 25 MB on a disk of 250.

**Cause.** A courier gives chunks only by hash, and such a load holds every version whole. Other replicas turn to a copy after one that did
not fit.

**Fix.** So does this one, from its upstream.

**Test.** `TestAReplicaWithNoRoomToLoadFromItsCourierTakesACopyFromItsUpstream` in `internal/replication/transfer`.

**Cost.** That copy crosses the region's link. The first try still fills the disk.
