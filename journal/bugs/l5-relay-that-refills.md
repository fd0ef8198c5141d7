# Replicas stay incomplete under a wiped relay, beside whole ones

- **Root:** 10
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of availability, at 9cc68fa.

**How it showed.** On capped links, the relay and its replicas lacked imports for minutes, and the status advised a
promotion.

**Cause.** A wiped relay has the refs within a second, and then passes entries and proofs on time, so it counted as
sound. But its line was full of its own copy.

**Fix.** A relay says in its route that it lacks data from before it became current. A follower that has data treats it
as unsound until then. An empty one stays, since one copy then serves both. The status no longer advises a promotion.

**Test.** `TestReplicasDoNotWaitForARelayThatRefills` in `internal/verify/sim/refill_test.go`, seen to fail without the
fix.

**Cost.** A new flag in the route. The replicas of such a relay load another meanwhile.

**Tries that failed.** Leaving a parent whenever the own fill is slow was not built: all relays wait for a big commit at
once, and all replicas would turn to the voters.
