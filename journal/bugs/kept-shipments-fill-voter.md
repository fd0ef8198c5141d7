# A voter never gives up its spare copies of big commits

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of what is on disk and the operator's tools, at 9cc68fa.

**How it showed.** A disk that was 30% data refused imports until a restart.

**Cause.** Up to 1 GB of landed shipments was kept, whatever the disk.

**Fix.** They may take an eighth of the spare room.

**Test.** `TestKeptShipmentsGiveWayToData` in `internal/replication/transfer`, seen to fail with the fix taken out. The
script that first showed it passes.

**Cost.** On a small disk, a follower that catches up loads more by hash.
