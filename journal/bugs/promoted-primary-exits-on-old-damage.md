# A promoted node with one wrong byte in an old entry exits at every start, if the cluster has a relay

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the core, at 55d2a0c8. No release had it.

**How it showed.** `promote` said that it was done. The node then exited within seconds of each start, although no client or follower needed the entry.

**Cause.** It is the rest of [an earlier bug.](start-reads-old-damage.md) Once there is a relay, a promoted voter looks in its log for the commits that
promotions gave up. The store held any damage on the way against itself, which ends an only primary.

**Fix.** That search is optional, so a voter makes it with a view that notes no damage, and copies nothing while it fails. A follower still notes
it, since it can copy its data afresh.

**Test.** `TestAnOnlyPrimaryServesWhileNobodyNeedsItsDamagedEntry/with_a_relay`, seen to fail.

**Cost.** Such a voter leaves any history that it lacks to the relays. As in 49fb151c, it exits once something does need the entry.
