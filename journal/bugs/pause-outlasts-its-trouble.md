# A node's pause from a path can outlast the trouble by a minute

- **Grade:** 3
- **State:** open

**Found by** the simulated tests of [standbys](../standbys.md), in other orders, and traced by an independent, model-run test.

**How it showed.** A node should be on its quickest path 5 s after a trouble's end. Two cases were not.

- After commits had outrun the links, a relay's short cut failed once more just as the load ended, and the relay did without it for 8 s.
- After 70 s in which 30% of all messages were lost, a replica still passed over its relay, and followed a far parent.

Changes then take one link more. Nothing is lost.

**Cause.** A pause grows with each failure, up to a minute. `abstention.watch` ends that of a short cut early only if it has seen the harm go on without the short cut.
If the load ends in the two seconds in which the short cut's own queue is still excused, it sees none. The pause from a parent has no early end.

**Fix.** None was tried.

**Test.** Neither has an expected failure yet. The first makes `TestARelayIsBackOnItsShortCutSoonAfterAnyTrouble/commits_outrun_the_links,_later` fail in some
orders: in 1 of 20 runs of the test, and 1 of about 43 of that case alone. That failure is this bug, and the test is right. For the second, put a replica below the
last relay of its case "loss".
