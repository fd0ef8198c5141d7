# An old edit merges into a column that one commit of Dolt's dropped and added again

- **Grade:** 1
- **State:** open

**Found by** an independent, model-run test of merges and history, at 49fb151c.

**How it showed.** One commit of Dolt's dropped and added a column, or dropped and refilled a table. A merge put the other side's edit of
the old one into the new one.

**Cause.** Dolt gives the new column the old tag, so the commit has the bytes of plain writes.

**Fix.** In part. RelayChain marks its own landmarks, and distrusts all other commits. An edit clashes if one of them left
only defaults in its column. A table counts as replaced if one deleted a row and changed all the others. The case that was reported now
clashes. What stays open cannot be seen: a column that was empty before, or that the same commit fills, gives the very commit that no
statement or an `UPDATE` gives, and so does a new table with the old keys. Those writes must merge. The doubt also covers new
rows, the rows of a side that has changed the schema (`table/merge/emptied.go`), and a table under each name that it has had.

**No fix exists for the rest.** With Dolt 2.3.0 and a fixed date, three branches from `t = (1, NULL), (2, 5)` each made one commit: `UPDATE t SET w = 6
WHERE id = 2`; the same after `DROP w` and `ADD w`; and a `DROP TABLE`, `CREATE TABLE` and `INSERT` of those rows. All three had one hash. An edit of
row 1 must merge into the first, since different rows merge, and must clash with the others. Tags of our own for new columns would not do either:
they would miss each table that Dolt has created, and a migration that ran both here and in Dolt would give two different schemas.

**Test.** `TestWhatOneCommitOfDoltsDropsAndAddsGetsNoOldEdit`, `TestAColumnThatDoltMayHaveAddedAgainGetsNoOldValueWhateverElseChanged`,
`TestNoWinnerDeletesARowWithoutAKeyWhoseOldColumnWasEdited`, and the expected failure
`TestAColumnThatOneCommitOfDoltsAddsAgainAndFillsGetsNoOldEdit`.

**Cost.** A merge compares each of Dolt's commits with its parent, in the tables that both sides changed. If a plain `UPDATE` there clears a
column's last value, edits of that column need `--ours` or `--theirs`, and new rows with a value in it need their own side to win. In a table without any key such an edit has
no winner, since losing its new row would delete the row.

**Tried and failed.** Nothing else was built. A clash for every column that a commit of Dolt's wrote to would refuse edits of different
rows, which must merge.
