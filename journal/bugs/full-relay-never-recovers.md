# A relay that a branch had outgrown stayed full and stale after its delete

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of small disks, at 49fb151c.

**How it showed.** Inserts of 100 kB filled a relay's disk to the last block. The branch was deleted and pruned
upstream, but the relay never wrote again, also after a restart.

**Cause.** The relay logged the bundle of each entry whose chunks it had refused. Every pass begins with a flush, for
which there was then no room.

**Fix.** A flush on a full disk leaves bundles out of the log. `ClaimEntry` keeps entries out of the last part of the
reserve: a relay refuses them until the floor lets it prune. A follower fills in no old log on a full disk. Checkpoints
come sooner there, since a start writes the log since the last one again.

**Test.** `TestBundlesDoNotTakeTheReserveOfAFullRelay` and `TestAFullRelayKeepsTheRoomToPrune` in `internal/store`.

**Cost.** A follower that catches up through those entries fetches their chunks separately. A relay whose entries alone
use up the reserve goes stale a few megabytes sooner. Each flush looks at the free space.
