# After a reboot of most voters, the group waits for its relays or an admin

- **Grade:** 2
- **State:** open

**Found by** a model-run reading of what the journal and the documents admit, at 49fb151c.

**How it showed.** A rebooted voter with all of its data does not serve while its only follower is away.

**Cause.** A rebooted machine looks just like one that was put back from a snapshot, so [it waits for a
witness](../a-milestone-in-memory.md).

**Fix.** None. Without the wait, [old disks take writes at used positions](q4-old-disk-takes-writes.md), which is worse. An operator can [give the word in advance.](../trusting-disks.md)

**Test.** `TestRebootedVotersServeWhileTheirFollowersAreAway` in `internal/primary` is an expected failure.

**Cost.** None.

**Tried and failed.** No fix exists. In one history the voters lose power, and their followers are down. In the other their disks are
copied block by block at that moment, they go on to confirm a write that only those followers get, and the copies are then put back and booted. The
voters have the same bytes and messages in both, in any format. To serve at once breaks "Confirmed is saved" in the second, and to wait breaks
"Recovers" in the first. A time limit only delays the same choice.
