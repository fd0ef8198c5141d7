# Two relays in a cycle can choose each other again and again

- **Grade:** 3
- **State:** fixed

**Found by** the simulator, in a run of all checks.

**How it showed.** Seed 37 of `TestRandomClustersKeepEveryPromiseThroughPromotions` failed in about one run of a hundred. Long after
the last fault, two relays changed their upstream twice in every 2 s, and each time had no way to the leader for a moment.

**Cause.** Each preferred a route through the other. They moved at one moment, found the loop, fell back, and waited equally long.

**Fix.** The relays of a loop go back in the order of their names, 2 s apart.

**Test.** `TestTwoRelaysThatPreferEachOtherDoNotSwapForEver` in `internal/replication/protocol`. It saw nine loops without the fix, and
sees one with it.

**Cost.** After a loop, a relay stays on its second choice for a few seconds more.

**Tried and failed.** Not built: random waits could still meet, and long ones would let that happen long after the fault.
