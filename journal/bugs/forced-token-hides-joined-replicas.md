# After `token --force`, the node that missed the token is promoted without a question

- **Grade:** 1
- **State:** open

**Found by** a model-run reading of [an earlier fix](promotion-before-first-token.md), at d7880a28, and then a test.

**How it showed.** `promote` did not ask for joined replicas, so it can lose what only they have. `token` names that risk before
the admin forces it.

**Cause.** That node's data is the same as in a cluster that has never had a token.

**Fix.** None. The risk ends when the node has caught up, and any survivor that is asked and has more stops the promotion.

**Test.** `TestTheFirstTokenWaitsForEveryNodeThatCouldBePromoted` in `test/operations` has it as an expected failure.

**Cost.** None.

**Tried and failed.** In one history the primaries are lost just after the node was cut off, and in the other they first make a
token. The node and `--dir` have the same bytes in both, and no format can reach a node that is cut off. To ask in both fails the
runbook's `promote --yes` in every cluster without tokens. Without `--force` an admin would forget the node instead, which it
would not learn either.
