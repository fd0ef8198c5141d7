# An election that takes two terms fails the dumps that hold a lock

- **Grade:** 3
- **State:** fixed

**Found by** a model-run review of the fix of [second-election-hides-missed-lock](second-election-hides-missed-lock.md). No release has it.

**How it showed.** Only in a test: `UNLOCK TABLES` got error 1213 once the term had jumped by two.

**Cause.** A term in between was taken for a leader that had missed the lock, though a split vote has none.

**Fix.** A leader names the last earlier term in its Raft log. Whoever has answered a snapshot has committed an entry, so that term shows any leader in between.
And a missed lock matters only if a primary does not answer the roll call.

**Test.** `TestASplitVoteFailsNoDump`, seen to fail, and `TestANewLeaderNamesTheLastTermThatHadOne`.

**Cost.** None.
