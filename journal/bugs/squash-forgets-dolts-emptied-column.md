# A squash, a picked range or an amend forgets that Dolt emptied a column

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges, at 34803198. 49fb151c has it too.

**How it showed.** One commit of Dolt's dropped and added a column. It was squashed here with a later write, or amended. A merge then put an edit of the old
column into the new one.

**Cause.** [The signs](dolt-drop-add-merges-silently.md) were looked for again in the squash, where the column was no longer empty. An amend marked its commit as
one that hides nothing.

**Fix.** A squash, pick, revert or amend looks for them in each commit that it stands for. It writes what it finds in lines that begin
`Perhaps dropped and added again:`, which merges read.

**Test.** `TestWhatStandsForACommitOfDoltsKeepsItsDoubts` in `internal/sql/server`, seen to fail without the fix.

**Cost.** These compare each such commit of Dolt's with its parent. What earlier releases squashed or amended has no such lines, and [is an open bug](unmarked-revert-tells-too-little.md).
