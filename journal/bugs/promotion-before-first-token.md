# A follower that stopped before the first token is promoted without a question about joined replicas

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 49fb151c.

**How it showed.** The plan raised no objection. A row that a running joined replica had was lost, and a deleted branch
returned.

**Cause.** `promote` asks for joined replicas only if the node's log shows a token. Such a follower's data is the same
as in a cluster without any.

**Fix.** Before its first token the cluster records that replicas may join, and waits until every node that could be
promoted has saved that. If one is out of touch, `token` fails and names it. An admin's word to go on
[would leave the risk](forced-token-hides-joined-replicas.md).

**Test.** `TestTheFirstTokenWaitsForEveryNodeThatCouldBePromoted` in `test/operations`.

**Cost.** The first token takes a second or two, and needs all nodes.

**Tried and failed.** Asking at every promotion, or at that of every follower which was stopped early, would put the
question to clusters that have never had a token, in an emergency.
