# One lagging voter lets `promote --yes` break up a working group

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 9cc68fa.

**How it showed.** A voter on a slow line reported `no_quorum`, and `promote` took that for the group's state.

**Cause.** A voter that was not current gave that kind for any reason, and the survey believed it of any node.

**Fix.** Only the leader's own findings count. A voter that knows a leader and lags reports `behind`.

**Test.** `TestALaggingVoterDoesNotHideAWorkingLeader` in `internal/cli/operate`, and
`TestAVoterThatOnlyLagsDoesNotSayThatThereIsNoQuorum` in `internal/primary`, seen to fail with the fix taken out. The
script that first showed it passes.

**Cost.** A new kind of finding.
