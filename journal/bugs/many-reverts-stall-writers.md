# A revert of many commits holds up the other writers of its branch

- **Root:** 8
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of undoing a bot's work, at db34dfc.

**How it showed.** One `dolt_revert` of 600 commits took 17 s, and an editor waited for much of that. 9cc68fa took 0.1 s.

**Cause.** Each commit's revert [reads the commits](q13-merge-into-column-added-again.md) between it and the head. A walk was reused only
from the same commit, so the work grew with the square of their number.

**Fix.** A walk can now grow at both ends, and keeps the traces of each commit apart, so that it also serves a later start
(`internal/sql/vcs/walks.go`). A first try took the latest walk that fitted. That was the one-commit walk of the previous revert, and
gained little: 11 s. It now takes the longest.

A pointer in each commit to its nearest ancestor with traces was weighed. It would change Dolt's format, and Dolt's own commits would lack it.
It was [built later](../landmarks.md), in bytes that Dolt does not read.

**Test.** `TestTheWalksOfManyRevertsReadEachCommitAboutOnce` in `internal/sql/vcs/traces_test.go` counts reads, for three orders of the
commits. It was seen to fail without the fix.

**Cost.** Memory for up to 32,768 commits that have traces, in each of eight walks, while the transaction lasts. Each revert still copies the traces that it
was given, so tens of thousands in one call stay slow.
