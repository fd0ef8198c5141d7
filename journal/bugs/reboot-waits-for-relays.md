# After a reboot of most voters, the group waits for its relays or an admin

- **Grade:** 2
- **State:** open

**Found by** a model-run reading of what the journal and the documents admit, at 49fb151c.

**How it showed.** A rebooted voter with all of its data does not serve while its only follower is away.

**Cause.** A rebooted machine looks just like one that was put back from a snapshot, so [it waits for a
witness](../a-milestone-in-memory.md).

**Fix.** None. Without the wait, [old disks take writes at used positions](q4-old-disk-takes-writes.md), which is worse.

**Test.** `TestRebootedVotersServeWhileTheirFollowersAreAway` in `internal/primary` is an expected failure.

**Cost.** None.
