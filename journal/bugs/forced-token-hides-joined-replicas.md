# After `token --force`, the node that missed the token is promoted without a question

- **Grade:** 1
- **State:** open, for a node that was forgotten before the first token

**Found by** a model-run reading of [an earlier fix](promotion-before-first-token.md), at d7880a28, and then a test.

**How it showed.** `promote` did not ask for joined replicas, so it could lose what only they had.

**Cause.** That node's data is the same as in a cluster that has never had a token.

**Fix.** In part. `token --force` is gone, so no token exists until every node that could be promoted has saved the news. A node that
is gone for good must be forgotten. If it is promoted all the same, and no other listed node answers, `promote` asks nothing.

**Test.** `TestTheFirstTokenWaitsForEveryNodeThatCouldBePromoted` in `test/operations`, seen to fail without the fix.
`TestThePromotionOfANodeThatWasForgottenBeforeTheFirstTokenAsksForJoinedReplicas` is an expected failure.

**Cost.** A cluster gets no first token while such a node is down.

**Tried and failed.** In one history the primaries are lost just after the node was cut off, and in the other they first make a
token. The node and `--dir` have the same bytes in both, and no format can reach a node that is cut off. To ask in both fails the
runbook's `promote --yes` in every cluster without tokens. A node that is cut off cannot hear that it was forgotten either, so the same holds
for it. A mark beside the primaries' files would be lost with their machines.
