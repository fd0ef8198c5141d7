# A shipment hangs half way after a change of parent

- **Grade:** 3
- **State:** fixed

**Found by** the simulator's check for leftovers. It was [first mended in unreleased work](../unreleased/81774e5b/bugs/download-ends-another-upstreams-detour.md).

**How it showed.** Replicas that had just come home kept half a shipment. One that an entry needed waited for the stall's timeout of 10 s.

**Cause.** The new parent pushed the shipment, and referred the replica to a sibling. The download then left its old source, and ended whatever
detour there was. The new parent still took it to be with the sibling, and sent nothing.

**Fix.** A download ends only the detour of the source that it leaves.

**Test.** `TestADownloadEndsOnlyTheDetourOfTheSourceThatItLeaves` in `internal/replication/transfer`, seen to fail without the fix.

**Cost.** None.
