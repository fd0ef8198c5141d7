# A merge puts the edits of a dropped column into a new one of the same name and type

- **Root:** 6
- **Grade:** 2
- **State:** open

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** One branch drops `note` and adds it again, and the other edits `note`. The merge succeeds, and the
new column has the edit.

**Cause.** A merge knows a column by its tag, and `NewTag` computes that from the names of the table and the column, so
that two branches which add the same column can merge. A table keeps no record of its dropped columns.

**Fix.** None. It needs such a record, or a merge that reads the history between the base and each side. Neither was
tried.

**Test.** `TestAColumnThatIsAddedAgainGetsNoEditOfTheOldOne` in `internal/sql/compat/rarevalues_test.go` shows it.

**Known issue.** A column that is dropped and added again with the same name and type is the same column to a merge, and
gets the other branch's edits of the old one. Give the new column another name.
