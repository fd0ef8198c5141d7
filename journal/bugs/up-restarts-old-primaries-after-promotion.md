# After a promotion, `up` starts the old primaries, and they confirm writes

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at feee727.

**How it showed.** relay-1 of the default cluster was promoted. A second `up` called all nodes ready, and said to write
at primary-1, whose writes reached no follower.

**Cause.** `up` started every node. Old primaries stop only [once a follower of the new epoch meets
them](old-primaries-go-on-writing.md), and none listed them any more.

**Fix.** `up` leaves a primary down if some node's directory has a later epoch, and says so. It takes each node's role
from its file, and names only nodes that serve. Having the promoted node call on its former voters was left out, since
[a backup on trial](i4-restore-drill.md) would then stop the living cluster. So elsewhere the operator must still keep
the lost primaries down, as the promise says.

**Test.** `TestResumingLeavesThePrimariesOfAnEarlierEpochDown` in `test/operations/up_test.go`. Seen to fail without the fix.
The script that first showed it asks the old primaries for their state, and now finds them down.

**Cost.** None.
