# The delays of slow couriers in a row add up

- **Grade:** 3
- **State:** open

**Found by** the simulator, while [its neighbour](third-slow-courier.md) was being mended.

**How it showed.** A replica that had left a slow courier was referred to another, before it had caught up, and went stale. One that was
slow over a minute ago may be named again.

**Cause.** The patience starts anew with each courier.

**Fix.** None yet. Leaving each at once while far behind would make couriers change without pause where the region's link is the cause.

**Test.** The expected failure `TestReplicasThatAreAllSlowCouriersTakeTheirOwnCopiesInTime`.
