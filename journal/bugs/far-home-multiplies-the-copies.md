# Replicas whose first upstream is in another region take a copy each across that link

- **Grade:** 3
- **State:** open

**Found by** the developers, who listed it among the known issues without a test.

**How it shows.** The link into the region carries several copies of each change. In a region that has lost its relay, each new replica's snapshot crosses too.

**Cause.** A replica takes its first upstream for near, and cannot tell whether its siblings are [near each other](../a-region-under-strain.md). Couriers pass on no snapshots.

**Fix.** None was tried.

**Test.** The expected failure `TestReplicasWhoseHomeIsInAnotherRegionShareACopy`, which counts bytes. It does not cover the snapshots.
