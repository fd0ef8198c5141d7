# A promotion lands a merge that the group refused, and loses the writes after it

- **Grade:** 1
- **State:** fixed, and never released

**Found by** reading the code, and then shown by a test.

**How it showed.** A merge races a forced move of its source to a big commit, and the group refuses it. Two more writes to the merge's branch are confirmed. A voter that has all of that
in its Raft log, but not the big commit, is promoted. It lands the merge, and so refuses both writes.

**Cause.** Each voter decided a merge by [reading the source's commits](../merging-a-moving-source.md#what-a-merge-still-demands). A promotion that lacked them had to guess, and took the merge.

**Fix.** The write's own voter reads the commits, and notes its position in the command. The group refuses the write if the source was forced after that. No verdict reads a chunk now.
Guessing from the next write of the branch was rejected: that may build on either head, and have been refused itself.

**Cost.** A merge runs again after a forced move that kept its commit, or if over 32 refs were forced during its round. A forced move rewrites the group's note, which grows by up to 1 kB.

**Test.** `TestAPromotionGivesAMergeTheGroupsVerdictThoughItLacksTheSource`.

**Earlier builds.** The fix at first changed the command without a bit that says so. An independent, model-run test then upgraded a group with a merge in its Raft log, and two voters
stopped at it for good. Such a command is now read, and judged as it was then (`TestAMergeOfAnEarlierBuildIsJudgedByTheCommitsOfItsSource`).
