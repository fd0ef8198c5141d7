# A node's pause from a path can outlast the trouble by a minute

- **Grade:** 3
- **State:** fixed

**Found by** the simulated tests of [standbys](../standbys.md), in other orders, and traced by an independent, model-run test.

**How it showed.** A node should be on its quickest path 5 s after a trouble's end. Two cases were not.

- After commits had outrun the links, a relay's short cut failed once more just as the load ended, and the relay did without it for 8 s.
- After 70 s in which 30% of all messages were lost, a replica still passed over its relay, and followed a far parent.

Changes then take one link more. Nothing is lost.

**Cause.** A pause grew with each failure, up to a minute. That of a short cut ended early only if the relay had seen the harm go on without the short cut.
If the load ended in the two seconds in which the short cut's own queue was still excused, it saw none. The pause from a parent had no early end.

**Fix.** [A short cut in doubt](../a-short-cut-in-doubt.md) races the parent, and is not shunned. The pause from a parent that was idle no longer grows.

**Test.** In `internal/verify/sim`: the cases "commits outrun the short cut" of `TestARelayIsBackOnItsShortCutSoonAfterAnyTrouble`, and `TestTheMishapsOfAParentDoNotAddUp`,
which were both seen to fail without the fix. `TestAReplicaIsBackAtItsRelaySoonAfterLossOrOverload` has the replica under loss.
