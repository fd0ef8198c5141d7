# A repeated `mirror --follow` takes minutes if the busy source has no journal

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [a fresh fix](follow-again-at-other-voter-never-ends.md), at 5357626. No
release had it.

**How it showed.** At a voter that does not lead, the command took from 36 s to over 60 s. At the leader it took 2 s.

**Cause.** The leader overtook it, and states without a journal have no order by which the command could tell that its
work was done.

**Fix.** The command ends once it has seen the cursor move twice. The leader's look for the second move came after the
first, and so after the command began.

**Test.** A case of `TestFollowRunAgainEndsAlthoughTheLeaderIsAlwaysAhead` in `internal/dolt/mirror`. The script that
showed it passes, in 6 s.

**Cost.** A command that ends in this way does not name the changes that the mirror withholds. The status does.
