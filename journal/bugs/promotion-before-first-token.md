# A follower that stopped before the first token is promoted without a question about joined replicas

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 49fb151c.

**How it showed.** The plan raised no objection. A row that a running joined replica had was lost, and a deleted branch
returned.

**Cause.** `promote` asks for joined replicas only if the node's log shows a token. Such a follower's data is the same
as in a cluster without any.

**Fix.** `promote` [asks whatever the data shows](forced-token-hides-joined-replicas.md), unless half of the voters give their Raft logs.

**Test.** `TestANodeThatMissedTheFirstTokenIsPromotedOnlyOnTheOperatorsWord` in `test/operations`.

**Cost.** One more flag in clusters that have never had a token.

**Tried and failed.** To spare them that, the first token waited until every node that could be promoted had saved that replicas may join. It took a
second or two, failed while any such node was down, and missed a node that had been forgotten.
