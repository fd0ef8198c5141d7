# A repeated `mirror --follow` of another cluster says that it is equal too early

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of [a fresh fix](follow-again-at-other-voter-never-ends.md), at 0aba172. No
release had it.

**How it showed.** At a voter that does not lead, the command exited with 0 while 10,000 rows and a delete were missing.
A `--stop` after it left them out for good.

**Cause.** The command asked only whether the leader's cursor was of the same history as its aim, and not whether it had
got as far.

**Fix.** It asks both.

**Test.** `TestFollowRunAgainIsNotEndedByALeaderThatHasOnlyAnEarlierState` in `internal/dolt/mirror`. The script that
showed it passes.

**Cost.** None.
