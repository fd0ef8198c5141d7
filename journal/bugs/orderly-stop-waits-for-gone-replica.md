# After an orderly stop and a reboot, the group waits for a joined replica that has left

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of [the wait for a follower that was in step](reboot-witnesses-lag.md), at b3b4b5ef. It came with that, and is in no release.

**How it showed.** A relay, a joined replica and the primary were stopped in that order. After a reboot the group answered nobody, although the relay was back.

**Cause.** The replica's goodbye had no way up, so it was the only member that the roster showed as in step.

**Fix.** A joined replica counts as in step only once it has reported 3 s after all listed followers.

**Test.** `TestAJoinedReplicaIsAwaitedOnlyIfItOutlastedTheListedFollowers` in `internal/replication/roster`, seen to fail without the fix.

**Cost.** A snapshot does not wait for a joined replica if a listed follower reported within 3 s before it, even a stale one.
