# A busy voter refuses requests for seconds after its link from the leader falls silent

- **Grade:** 3
- **State:** fixed

**Found by** CI, in `TestAVoterThatLosesItsLinkToTheLeaderLeavesNoWriteInDoubt` at 55d2a0c8. 49fb151c does not have it.

**How it showed.** Writes at a voter got error 1297, "p2 has not caught up with the leader", though a third voter could pass messages
on. It takes over 256 kB of entries in 1.2 s, which CI's machine reached and a slower one seldom does. With its data in memory, the
same test held a read up for 4.3 s in one of three runs.

**Cause.** [The window for backlogs](narrow-voter-never-catches-up.md) keeps appends off a detour while a backlog is still arriving,
which it judges by the bytes acknowledged in the last round trip and 1.2 s. That round trip counted an overdue echo, so the span grew
as fast as the silence, up to 5 s, and the dead link went on looking busy.

**Fix.** Only a round trip that has ended counts.

**Test.** `TestABusyVoterGoesOnSoonAfterItsLinkToTheLeaderFails` in `internal/primary/consensus`, for a cut in each direction and in
both. The slowest simulated read took 4.5 s before, and takes 1.1 s.

**Cost.** None was seen. The narrow link's own tests pass unchanged.

**Tried and failed.** Nine runs of the failing test on a shared disk all passed, at 40% of CI's rate of writes. A log of each voter's
state showed no fetch, which ruled out the chunks. The rate in CI's verdict then pointed to the window's threshold.
