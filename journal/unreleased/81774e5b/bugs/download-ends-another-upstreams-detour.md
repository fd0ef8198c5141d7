# A shipment hangs half way after a change of parent

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** the simulator's check for leftovers, in an early form of `TestAnElectionIsNotTakenForASlowLinkIntoTheRegion`.

**How it showed.** Replicas that had just come home kept half a shipment for good. One that an entry needed would have waited for the stall's timeout of 10 s.

**Cause.** The new parent pushed the shipment, and referred the replica to a sibling. The download then left its old source, and ended whatever
detour there was. When it asked the new parent, that still took it to be with the sibling, and sent nothing.

**Fix.** A download ends only the detour of the source that it leaves. Failures fell from 9 of 18 runs to 0 of 27.
