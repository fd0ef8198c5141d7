# A promotion takes a failed fetch for a commit that nobody has

- **Grade:** 1
- **State:** fixed

**Found by** a model-run reading of the promotion's other errors, after [two](promotion-drops-silent-source.md) [like it](tight-promotion-drops-deleted-commits.md), and then tests.

**How it showed.** The only replica with a deleted branch answered over HTTP, and was silent at its peer port. `promote` gave the commits up without `--force`.

**Cause.** Four paths gave up history with no objection:

| Path | What was passed over |
|---|---|
| `Fetch` | A failed link. If another source answered, the error was even that of a missing chunk. Only a live ref that a whole survivor had led to an objection |
| `collectedCommits` | Every commit that was left after 30 s |
| `bundle.Unpack` | Any error, though only lost bases were meant |
| `lacksHistory` | A replica never counted as lacking, so it was promoted over a voter that had the only history. A former voter is emptied |

**Fix.** The first three count as omitted commits. A load now keeps the outage beside the missing chunk, for `transfer.OutageBehind`, and other callers see the error
that they saw before. A replica lacks the history unless a relay in touch has it, which is an objection while a voter answers.

**Test.** `TestAPromotionGivesUpNoCommitThatASilentSourceMayHave` in `test/faults`, `TestASalvageTellsAChunkThatNoSourceHasFromOneThatASilentSourceMayHave` in
`internal/replication/transfer`, and three in `internal/primary/promotion`: `TestAPlanCountsTheCommitsThatItHadNoTimeToAskFor`,
`TestAPlanCountsACommitWhoseBundleIsUnreadable` and `TestAReplicaLacksTheHistoryUnlessARelayInTouchHasIt`.

**Cost.** One survivor with a closed peer port makes a node that lacks any commit need `--force`, even if that survivor lacks it too.

**Left as it is.** A commit that every source says it lacks is given up without `--force`, since no run could get it. The plan lists each ref that this moves.
