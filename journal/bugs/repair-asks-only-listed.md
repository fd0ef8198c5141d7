# A damaged chunk is never mended on a follower that borrows its upstream, or whose relay has `keep`

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of storage and pruning, at 9cc68fa.

**How it showed.** Every read of it failed, and `verify` said that no other node had it.

**Cause.** A repair asked only the listed upstreams, and forbade them to pass the request on.

**Fix.** It asks the node's present sources first, and they pass it up as for any read.

**Test.** `TestAReplicaRepairsThroughARelayThatKeepsNothing` in `test/operations`, seen to fail with the fix taken out.
The script that first showed it passes.

**Cost.** None.
