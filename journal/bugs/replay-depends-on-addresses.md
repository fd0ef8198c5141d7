# A simulation in a fixed order does not always replay

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** a full run of CI, at 38d82e4.

**How it showed.** `TestASeedReplaysInItsOrder` failed. Three seeds took 163,121 steps in nine runs of ten and 165,456
in the rest, and the shares changed with the build.

**Cause.** It is inferred. The fixed runtime decides a map's seed, but a map whose keys are pointers is also ordered by
their addresses. The seeds had just got their released scenarios back, which may be why it had not shown.

**Fix.** A collection shades its leases' roots in their own order, and a depot tells its shippers in theirs. With only
the shippers in order, 2 of 64 runs still differed. With both, 112 of 112 runs agreed, over four builds with different
heaps.

**Test.** The same test, unchanged. Without the fix it fails only now and then.

**Cost.** A sort at the start of a collection, and one for each shipment and each step of its chain.
