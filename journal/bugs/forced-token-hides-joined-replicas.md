# After `token --force`, the node that missed the token is promoted without a question

- **Grade:** 1
- **State:** fixed

**Found by** a model-run reading of [an earlier fix](promotion-before-first-token.md), at d7880a28, and then a test.

**How it showed.** `promote` did not ask for joined replicas, so it could lose what only they had.

**Cause.** It asked only if the node's data showed a token. The data of a node that missed the first token is the same as in a cluster that has
never had one.

**Fix.** `promote` wants `--all-named` whenever fewer than half of the old voters give their Raft logs, whatever the data shows. The first token
then need not wait for every node, so that wait is deleted.

**Test.** `TestThePromotionOfANodeThatWasForgottenBeforeTheFirstTokenAsksForJoinedReplicas` in `test/operations`, which was the expected failure.
`TestWithoutHalfOfTheVotersEveryPromotionNeedsTheOperatorsWord` in `internal/cli/operate`.

**Cost.** One more flag in clusters without tokens. A script that says only `promote --yes` stops, and is told what to add.

**Tried and failed.** First `token --force` was removed, so that no token existed until every node that could be promoted had saved the news. But a node that is
gone must be forgotten, and one that is cut off cannot hear that it was. No format can reach such a node, and a mark beside the primaries' files
would be lost with their machines. We then called the bug incurable, since to ask always would break the runbook's `promote --yes`. That was
wrong: it weighed one flag against confirmed writes.
