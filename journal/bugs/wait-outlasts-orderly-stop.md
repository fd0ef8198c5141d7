# After a change of leader, `wait` counts a process that had stopped in order

- **Root:** 3
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [two](wait-misses-replaced-process.md)
[fixes](wait-forgets-replaced-process.md), at 051cf01.

**How it showed.** A follower was stopped, the leader changed, and the follower was started elsewhere. `wait` failed for
all of `max_staleness_cap`. By reading, so it would after a reboot of the whole cluster.

**Cause.** Only the leader's memory had the goodbye, and every other boot counted as another machine.

**Fix.** The roster keeps the goodbye. A place with the same host, inode and path counted as a reboot for a while, but so
did [a machine that boots from an image](wait-misses-process-out-of-sight.md). Now only a goodbye spares a reboot.

**Test.** `TestANewLeaderKnowsThatAProcessStoppedInOrder` and the orderly reboot in
`TestAProcessThatLostItsNameToAnotherMachineLingers`, in `internal/replication/roster`. The first was seen to fail without
the fix.

**Cost.** A goodbye is committed within 5 s. If the leader goes sooner and the follower moves, `wait` still takes the
staleness limit.
