# A third slow courier makes sound replicas stale

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of a region without its relay, at 49fb151c.

**How it showed.** Three couriers grew slow in turn. Under the third, sound replicas refused reads.

**Cause.** The patience with a slow courier doubled each time, and so passed `max_staleness`.

**Fix.** It doubles once, to two thirds.

**Test.** `TestNoSlowCourierIsBorneUntilTheNodeIsStale` in `internal/replication/protocol`, seen to fail without the fix.

**Cost.** Behind a link that is itself too slow, couriers change every two thirds of `max_staleness`.

**Tried and failed.** A simulated case passed without the fix if each slow courier was then stopped. If they went on running, it showed
[another bug](slow-couriers-add-up.md).
