# A follower goes on writing through a voter whose disk hangs

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** The follower's `INSERT` of 2 MB never ended, though it took 0.3 s at the two sound voters.

**Cause.** The voter took being in touch for being able to write.

**Fix.** Followers leave a voter that stands aside, [except for named locks](hung-first-primary-ends-followers-locks.md). See [A disk that hangs](../a-disk-that-hangs.md).

**Test.** `TestAVoterWhoseDiskHangsLeavesTheBalancerAndTheLead`, in `test/faults`, writes through a follower.

**Cost.** None.
