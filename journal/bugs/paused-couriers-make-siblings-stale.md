# Couriers that hang in turn make their siblings stale

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** a model-run storm that killed a region's relay, and then paused one courier after another.

**How it showed.** With a `max_staleness` of 8 s, sound replicas refused 18 reads after the fifth pause. They were up to
11 s behind, while their own links to the upstream were idle.

**Cause.** A replica's patience with a silent courier doubled with each one that it left, from 0.7 s to 22 s, whatever its
`max_staleness`. The same count doubled its patience with a slow one, so two pauses put that beyond `max_staleness` too.

**Fix.** The first patience ends at a sixth of `max_staleness`. The second doubles only for couriers that were slow.

**Not chosen.** The upstream could retire a courier that has stopped reporting. That misses one which reaches the
upstream but not its siblings.

**Test.** `TestOnePausedCourierAfterAnotherMakesNoSiblingStale` in the simulator: a lag of 11 s before, and under 6.5 s now.
Its first version wrote a fifth of the link's rate, and failed after the fix too: a paused courier is sent its copy until its
buffers are full, so five of them filled the link.

**Left.** Slow couriers, which were [mended later](slow-couriers-add-up.md).
