# A promoted replica fills its disk with the relays' history, and refuses every write

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the fixes, at d7880a28. It came with [the copy of the relays'
history](promoted-replica-prunes-relays.md), and is in no release.

**How it showed.** A replica that used 3 of 256 MB had 223 MB seconds after its promotion. A write of one row got error 1297.

**Cause.** It copied the old commits until the disk refused, and then had to keep them for `min_history`.

**Fix.** The copy takes the latest commits first. It leaves half of the spare room or a quarter of the disk, whichever is less,
and at least 2 GB or half of the disk. The status names the relay that keeps the rest.

**Test.** `TestAPromotedReplicaCopiesOnlyTheLatestHistoryThatItHasRoomFor` in `test/faults`, seen to fail without the fix.

**Cost.** `undo` cannot reach what did not fit. `seed --at` and `AS OF` at a relay can.

**Tried and failed.** Copying nothing was weighed. `undo` and the feed's rows at the primaries would then reach no deleted branch
from before any promotion of a replica.
