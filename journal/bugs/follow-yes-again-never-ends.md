# A repeated `mirror --follow --yes` never ends while Dolt is busy

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of [a fresh fix](follow-again-at-other-voter-never-ends.md), at 0aba172. No
release had it.

**How it showed.** At a voter that does not lead, the leader overtook the command each time.

**Cause.** Only a command without `--yes` could be ended by the leader's work.

**Fix.** Any command on a mirror that is following can, unless the source has gone backwards. A leader does not follow
that, so the command must.

**Test.** A case of `TestFollowRunAgainEndsAlthoughTheLeaderIsAlwaysAhead` in `internal/dolt/mirror`. The script that
showed it passes.

**Cost.** None.
