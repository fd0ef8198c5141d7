# After both sides rename and rebuild a table alike, a merge brings back deleted rows

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges. 49fb151c has it too.

**How it showed.** Both sides renamed a table and swapped a copy in. One then deleted a row, which the merge brought back. If the other had renamed the table again, the merge made it two.

**Cause.** A table that is renamed into the place of another counted as new, and had no former name. So the merge took an empty base.

**Fix.** It has the former name of the table whose place it has taken (`Lineage.renames`). The merge then clashes, as it does after such a rebuild without a rename.

**Test.** `TestARenameAndARebuildOnBothSidesBringNoDeletedRowBack` in `internal/sql/server`, seen to fail.

**Cost.** Such merges are refused also if the sides only added rows.
