# A shipment hangs half way after a change of parent

- **Grade:** 3
- **State:** fixed

**Found by** the simulator's check for leftovers. It was [first mended in unreleased work](#the-first-mend).

**How it showed.** Replicas that had just come home kept half a shipment. One that an entry needed waited for the stall's timeout of 10 s.

**Cause.** The new parent pushed the shipment, and referred the replica to a sibling. The download then left its old source, and ended whatever
detour there was. The new parent still took it to be with the sibling, and sent nothing.

**Fix.** A download ends only the detour of the source that it leaves.

**Test.** `TestADownloadEndsOnlyTheDetourOfTheSourceThatItLeaves` in `internal/replication/transfer`, seen to fail without the fix.

**Cost.** None.

## The first mend

This is the record from `81774e5b`, [which was not released](../unreleased/README.md#after-49fb151c). The tests that it names are that tree's.

**Found by** the simulator's check for leftovers, in an early form of `TestAnElectionIsNotTakenForASlowLinkIntoTheRegion`.

**How it showed.** Replicas that had just come home kept half a shipment for good. One that an entry needed would have waited for the stall's timeout of 10 s.

**Cause.** The new parent pushed the shipment, and referred the replica to a sibling. The download then left its old source, and ended whatever
detour there was. When it asked the new parent, that still took it to be with the sibling, and sent nothing.

**Fix.** A download ends only the detour of the source that it leaves. Failures fell from 9 of 18 runs to 0 of 27.
