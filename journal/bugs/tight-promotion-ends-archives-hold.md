# After the promotion of a replica with little room, an archive lost deleted branches that a relay had

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of archives, at 99fde85b. 49fb151c loses them too, but says so.

**How it showed.** The archive was down for seconds, the replica's disk was over half full, and `discover` was off. The floor passed, and the
archive's status named no gap.

**Cause.** The primary left those commits to the relays. The archive asked only its own sources, and took their empty answer as final.

**Fix.** The same as for [a late relay](late-relay-ends-archives-hold.md): the archive asks each such relay itself. With `discover = false` it
may not dial them, so it asks through its upstreams, and the primary passes those requests on to the relays. Until it has all, it holds the floor, names the gap,
and reports `incomplete`.

**Test.** `TestAnArchiveAsksTheRelaysForWhatAPromotedReplicaHasNoRoomFor` and `TestAnArchiveThatMayNotDialTheRelaysGetsTheirHistoryThroughThePrimary`
in `test/faults`, each seen to fail without its part.

**Cost.** That of the other fix. Through the primary the commits are loaded by hash, and cross its link twice.

**Tried and failed.** At first such an archive only held the floor and told its operator, so it lost the commits if nobody acted within `hold`.
