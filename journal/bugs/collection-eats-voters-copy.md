# A collection removes chunks that a copying voter has just stored

- **Root:** 1
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of storage and pruning, at 9cc68fa.

**How it showed.** An emptied voter was copying when a routine pass began during a merge of the index. The pass removed
2,446 live chunks. The voter became `ready` and whole, and every read of one branch failed.

**Cause.** A pass shades the leases that exist when it turns the barrier on, and picks its runs only after it has waited
for the merge. A big admission in that wait put its run into the pass, and took a lease without shading it.

**Fix.** `writeBarrier.lease`, the one place where leases are made, shades its roots. That covers a snapshot, a backfill
and every other holder of a lease.

**Test.** `TestALeaseTakenWhileAPassWaitsToBeginHolds` in `internal/store`, seen to fail without the fix.

**Cost.** None.
