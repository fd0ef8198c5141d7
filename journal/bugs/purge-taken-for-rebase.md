# A forced push after `dolt filter-branch` is refused as a rebase that lost edits

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at d7880a28. 49fb151c did not have it.

**How it showed.** A row was purged from a named commit of db34dfc. The push was refused, with the advice to put the row back.

**Cause.** [The check](old-owning-commits-lose-rows.md) took each such commit that was dropped for one that was left out.

**Fix.** One counts as kept if the new history has a copy of it with two parents.

**Test.** `TestAHistoryThatKeepsItsOwningCommitMayPurgeItsRows`, seen to fail.

**Cost.** None.
