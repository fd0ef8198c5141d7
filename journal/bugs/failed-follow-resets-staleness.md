# Each failed `mirror --follow` at the leader puts staleness off

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 41a8bc7.

**How it showed.** With Dolt stopped and the command repeated every 3 s, a deleted branch was still served after 42 s,
with a `max_staleness` of 10 s.

**Cause.** The command ends the leader's job, and the time without the source was counted in the job.

**Fix.** That count, and the lag, pass from job to job for as long as the node leads and the mirror's record is the
same.

**Test.** `TestACommandThatFailsDoesNotPutStalenessOff` in `internal/dolt/mirror`. The script that showed it passes.

**Cost.** None.
