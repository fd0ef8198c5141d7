# A merge puts the edits of a dropped column into a new one of the same name and type

- **Root:** 6
- **Grade:** 2
- **State:** open

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** One branch drops `note` and adds it again, and the other edits `note`. The merge succeeds, and the
new column has the edit.

**Cause.** A merge knows a column by its tag, and `NewTag` computes that from the names of the table and the column, so
that two branches which add the same column can merge. A table keeps no record of its dropped columns.

**Fix.** None. An edit lands only in a row whose old value was the new column's default; any other is a clash. For those
rows the table is, byte for byte, what it was before the drop, so no comparison of the three tables can tell. Two ways
round that were weighed, and neither was built:

A merge could read the history between the base and each side. That makes it cost as much as that history, and misses a
drop and an add in one `ALTER TABLE`, which leave no commit between them.

The log could count the drops of each column's name, for `NewTag` to include. Two branches that run the same migration
would then get different tags and no longer merge, Dolt's own drops would go uncounted, and `sameColumn` would still
pair the columns by their name.

**Test.** `TestAColumnThatIsAddedAgainGetsNoEditOfTheOldOne` in `internal/sql/compat/rarevalues_test.go` shows it.

**Known issue.** A column that is dropped and added again with the same name and type is the same column to a merge, and
gets the other branch's edits of the old one. Give the new column another name.
