# A reloaded child table of Dolt's refused a branch that had changed its schema

- **Grade:** 3
- **State:** fixed

**Found by** a model-run check of the fix of [reloaded tables](reloaded-dolt-table-refuses-merges.md).

**How it showed.** The merge said "both sides changed its schema".

**Cause.** Dolt marks the index that it makes for a foreign key. A dump declares that index, so the reload loses the mark.

**Fix.** When a merge gives the sides common tags, it also compares their indexes without that mark.

**Test.** `TestReloadingTheIndexThatDoltMadeForAForeignKeyChangesNoSchema`.

**Cost.** None.
