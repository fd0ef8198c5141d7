# A hung disk at the first primary ends the named locks of all followers

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [the fix for hung disks](../a-disk-that-hangs.md).

**How it showed.** After 5 s a rival got a lock that a follower's session held, and that session's write got 1290. New locks at followers got 1297, while the primary went on giving them to its own clients.

**Cause.** That fix brought it in. A voter that [stood aside](follower-stays-with-hung-voter.md) hung up on all lines, also on those for locks, which no other voter can serve.

**Fix.** The voter only says that it stands aside, in its greeting and beside each ping. The follower, which knows what a line is for, leaves only those for changes.

**Test.** `TestAVoterThatStandsAsideKeepsOnlyItsLinesForLocks`, in `internal/replication/uplink`.

**Cost.** A holder's writes take the line of its lock, so a large one gets 1297 until that disk works, as for the primary's own clients.
