# `promote` passes over a voter that does not say what its Raft log has

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at b8a9ce9.

**How it showed.** A user of the cluster ran `promote`. The surviving voter had a confirmed delete only in its Raft log,
and refused that user with 503. The plan said that no node had more, and the branch came back.

**Cause.** The survey dropped any error of a voter's plan, and gave the plan only what was left of its own 10 s.

**Fix.** A voter that answers and gives no plan counts as not asked, so `promote` refuses and says why. The plan has a
minute of its own.

**Test.** `TestAVoterThatCannotSayWhatItsRaftLogHasIsNotPassedOver` in `internal/cli/operate`, seen to fail without the fix.

**Cost.** A surviving voter of 9cc68fa makes no plans, so a promotion beside one needs `--force`.
