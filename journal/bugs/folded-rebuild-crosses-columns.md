# A new row's value lands in another column if one old commit reused a column's name and rebuilt the table

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges. 49fb151c refused that merge.

**How it showed.** One commit of Dolt's, or a squash by 49fb151c, renamed `speed`, added another `speed`, and swapped a copy in. An older branch's new row had its value in the new column.

**Cause.** With all tags changed, the columns were paired by name, also where the rows spoke against that.

**Fix.** If such a commit is no exact copy by those names, the table clashes (`descent.carryOn`).

**Test.** `TestARebuildInOneCommitThatGivesANameToAnotherColumnClashes` in `internal/sql/server`, seen to fail.

**Cost.** So does one that rebuilt a table and also changed its rows, as under 49fb151c. If the two columns had equal values, the commit has the bytes of
a plain rebuild, like [Dolt's hidden drop](dolt-drop-add-merges-silently.md), and the names hold.
