# A lone primary goes on doubting its clock after the replica with the wrong one is gone

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes of clocks. No release had it.

**How it showed.** The only replica, an hour slow, ran for 6 s, and was stopped and forgotten. Over ten minutes later, `AS OF` and
`undo` still refused new times.

**Cause.** [A doubt outlasts the followers' silence,](lone-clock-misleads-undo.md) and the clocks are not told when one leaves the
roster. A restart or another follower ends it.

**Fix.** A doubt outlasts only the silence of members. It ends once the listed followers that were last counted are all forgotten, or,
if joined replicas raised it, once their clocks no longer count, after 10 minutes.

**Test.** `TestADoubtEndsOnceTheJoinedReplicaThatRaisedItHasLeft`, which was an expected failure, and `TestADoubtEndsOnceAllWhoRaisedItAreForgotten`,
in `internal/primary/clocks`.

**Cost.** If it was the primary's clock that was wrong, the node is then as blind as [one that never had a follower,](lone-clock-misleads-undo.md)
and can give a wrong past. That is a choice. The promise exempts a primary with no other node, and 49fb151c was as blind.
