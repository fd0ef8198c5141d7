# A commit that Dolt's `@@dolt_transaction_commit` made is not doubted

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges, at 34803198. 49fb151c has it too.

**How it showed.** One `ALTER TABLE` there dropped a column and added it again. A merge put another branch's edit of the old column into the new one.

**Cause.** Unmarked commits called `Transaction commit` were taken for those of earlier releases, but Dolt calls its own so too.

**Fix.** Every unmarked commit is [searched for the signs](dolt-drop-add-merges-silently.md).

**Test.** `TestACommitThatDoltMadeForATransactionIsDoubtedToo` in `internal/sql/server`, seen to fail without the fix.

**Cost.** A merge across the plain writes of db34dfc and earlier, or the ALTERs of 49fb151c, compares each with its parent, and doubts a column that one of them emptied.
