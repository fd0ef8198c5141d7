# After a squash of a keyless table's migration, equal tables clash

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fix of [equal-keyless-tables-lose-a-delete](equal-keyless-tables-lose-a-delete.md). No release had it.

**How it showed.** A branch deleted a row and added a column of times. After a squash, the next merge clashed on every row.

**Cause.** The migrated base had NULL in that column, so every row looked edited.

**Fix.** New columns are left out of that comparison.

**Test.** `internal/sql/server/testdata/migratedalike.txt`, seen to fail without the fix.

**Cost.** Two more copies of the table in such a merge.
