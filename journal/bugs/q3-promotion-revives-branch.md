# A promotion with no survey loses a confirmed row and brings a deleted branch back

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** reasoning, and shown by an independent, model-run test of the operator's tools, at 9cc68fa.

**How it showed.** A relay that was behind was promoted with a `--dir` that named no nodes, while another relay had
more.

**Cause.** An empty survey raised no objection.

**Fix.** Without `--force`, `promote` refuses if nobody was asked and the node knows of others: a follower always does,
and a voter if it has other members or followers. A restored backup has no Raft log and is exempt, since its procedure
stops all nodes first. What only a node that is down has is still lost, and the plan names those nodes.

**Test.** `TestAPromotionThatAskedNobodyIsRefused` in `test/operations`, seen to fail with the fix taken out. The script
that first showed it passes.

**Cost.** `promote` of a node that is no backup needs `--dir`, `--survivor` or `--force`.
