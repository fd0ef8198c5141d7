# A voter of five that reaches the leader only by a detour cannot make a big commit

- **Grade:** 3
- **State:** fixed

**Found by** a model-run reading of what the journal and the documents admit, at 49fb151c, and then a test.

**How it showed.** It reached one other voter, and its big commits were refused.

**Cause.** [Only the leader passed a commit on](star-fails-big-commits.md), and voters that no detour reached counted as in direct
reach.

**Fix.** The next voter on the way to the leader passes it on.

**Test.** `TestABigCommitLandsFromAVoterThatReachesTheLeaderOnlyByADetour` in `internal/primary`, seen to fail without the fix.

**Cost.** None.
