# The delays of slow couriers in a row add up

- **Grade:** 3
- **State:** fixed

**Found by** the simulator, while [its neighbour](third-slow-courier.md) was being mended.

**How it showed.** A slow courier was borne for 10 s, and each further one for 20. A replica that had left one was referred to another,
before it had caught up, and went stale. The promise that a slow sibling costs a moment had been given a limit for that.

**Cause.** A replica could not tell a slow courier from a slow link into the region, so it had to be patient with both.

**Fix.** The upstream's offers say how far the courier has come. A courier is left after 2 s. That doubles only with every third that was behind
itself, which points at the link. After three that had the entries and passed them on late, the replica takes its own copy for 4 s to a minute.
A replica that spends over a quarter of its time applying entries blames nobody, and waits as long as before. A courier that was
refused in the last minute gives way to any other.

**Test.** `TestOneSlowCourierAfterAnotherCostsItsSiblingsAMomentEach` and `TestReplicasThatAreAllSlowCouriersTakeTheirOwnCopiesInTime` in the
simulator, both seen to fail without the fix. `TestNoSlowCourierIsBorneUntilTheNodeIsStale` has the times.

**Cost.** One more field in an offer. On a link too narrow for the entries alone, couriers change a few times more.

**Tried and failed.** Leaving each at once while far behind would make couriers change without pause where the region's link is the cause.
