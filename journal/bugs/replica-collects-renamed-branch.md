# A replica collects the last whole commit of a branch that is renamed while an import is on its way

- **Root:** 1
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of replication below the primaries, at 9cc68fa.

**How it showed.** A branch got a big commit and was renamed before the commit reached a replica. A routine pass there
removed all its data, and a promotion of that replica then deleted the branch.

**Cause.** In a gap, a pass kept a change's old target only if a ref of the same name still lacked its commit.

**Fix.** The pass follows renames backwards from each ref that lacks its commit, and keeps the old targets of its former
names too. A branch that was deleted is still collected, so that a full disk can close its gap.

**Test.** `TestAGapKeepsTheLastWholeCommitOfARenamedRef` in `internal/store`, seen to fail without the fix.

**Cost.** A pass in a gap reads that part of the log twice.
