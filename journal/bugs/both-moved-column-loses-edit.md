# If both sides move a column by add, copy and drop, an edit to NULL or to its default is lost

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges across migrations, at 5d66cd27.

**How it showed.** Both branches moved `b` to `c`, and one also set a row's value to NULL, or to 0 under `DEFAULT 0`. The merge had the old value.

**Cause.** The base gets the new column with its default. So the edit looked like no change, and the other side's copy like an edit.

**Fix.** The table clashes if, in an old row, just one side has that default, unless both it and the lost value are NULL. The clash names `--column`.
The same holds [against a delete](delete-beats-edit-across-move.md), and [for a copy there and back](copy-back-on-both-sides-loses-edit.md).

**Test.** `TestAnEditToTheDefaultOfAColumnThatBothSidesMovedIsNotLost` in `internal/sql/compat`, seen to fail without the fix.

**Cost.** If both sides have added one column and dropped an unrelated one, an edit of the new one needs `--column=TABLE.OLD=`. Such a merge looks up each old row on both sides.
