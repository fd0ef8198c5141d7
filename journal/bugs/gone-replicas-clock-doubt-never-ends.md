# A lone primary goes on doubting its clock after the replica with the wrong one is gone

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test of the fixes of clocks. No release had it.

**How it showed.** The only replica, an hour slow, ran for 6 s, and was stopped and forgotten. Over ten minutes later, `AS OF` and
`undo` still refused new times.

**Cause.** [A doubt outlasts the followers' silence,](lone-clock-misleads-undo.md) and the clocks are not told when one leaves the
roster. A restart or another follower ends it.

**Fix.** None was tried. The doubt could end when those who raised it are no longer members.

**Test.** `TestADoubtEndsOnceTheJoinedReplicaThatRaisedItHasLeft` in `internal/primary/clocks` is an expected failure.
