# A row that is picked back across one commit of Dolt's loses the value of a renamed column

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges. 49fb151c refused that pick.

**How it showed.** One commit of Dolt's renamed a column and rebuilt its table. A later row was picked onto an older branch, and had `NULL` there.

**Cause.** A column that may live on under another name was sought only on the way to the side. In a pick backwards it is on the way to the base.

**Fix.** `kinship.pair` looks on both, so the row clashes.

**Test.** `TestARowThatIsTakenBackAcrossARebuildWithAnotherColumnLosesNoValue` in `internal/sql/server`, seen to fail.

**Cost.** Such a pick, or a revert of that commit, is also refused if the reloaded table really lacked one column and had a new one. So is a merge forwards.
