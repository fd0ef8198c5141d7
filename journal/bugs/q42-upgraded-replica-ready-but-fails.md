# An upgraded replica behind a relay of 1252a5d is ready, and its reads fail

- **Root:** 2
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 9cc68fa.

**How it showed.** It had missed a big commit, and its reads got 1297 after 10 s.

**Cause.** 1252a5d lacks the services by which later releases load chunks. Readiness rests on the proof alone, since a
node that lacks one commit still answers for all else.

**Fix.** A node [asks such an upstream in its own way](upgrade-small-commit-breaks-reads.md). A first try only kept the node from being
ready while it lacked data, and its reads still failed.

**Test.** `TestANodeGetsWhatItLacksFromAnUpstreamOfTheFirstRelease` in `internal/replication/follower`. The script that
first showed it passes.

**Cost.** None.
