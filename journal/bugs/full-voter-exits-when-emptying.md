# A voter on a full disk exits when it tries to empty itself

- **Root:** 1
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the fixes to voters, at f689b0f. It came with
[the fix for a snapshot without room](q22-no-room-for-snapshot.md), and is in no release.

**How it showed.** Another program filled a voter's disk, and a big branch was deleted. The voter exited, and was still down when there was room.

**Cause.** Emptying begins with a new directory, which needs a block. Any error there ended the node. A node that sets damaged
data aside on a full disk went the same way.

**Fix.** For want of room, the node opens its data again and goes on trying.

**Test.** `TestANodeWithNoRoomToSetItsDataAsideWaitsForRoom` in `test/faults`, seen to fail without the fix.

**Cost.** None.
