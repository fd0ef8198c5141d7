# A relay that missed the upgrade silences the upgraded replicas below it

- **Root:** 3
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [a fresh fix](q10-relay-reports-for-anyone.md), at 47eb2ba. No release had it.

**How it showed.** A relay was down during the upgrade, and came back with 9cc68fa. Its upgraded replica went back to it.
`wait` then timed out, and after a restart the replica did not serve.

**Cause.** That relay drops signatures, and the leader demanded them of every follower that had once signed.

**Fix.** The leader demands none while a relay that has never signed is a member. So that a stolen key cannot make such a
relay up, a relay that is not signing cannot join through another once there is none. Having followers avoid such a relay
would strand those that have no other.

**Test.** `TestSignaturesAreDemandedOnlyOnceEveryRelayPassesThemOn` in `internal/primary`. Seen to fail without the fix.
The script passes.

**Cost.** Reports are protected only once every relay is upgraded or forgotten. After that, a relay of 9cc68fa that is new
to the cluster can join only straight at a primary, and one that goes back to 9cc68fa silences the followers below it.
