# `--column` is applied to a side that has kept the column

- **Grade:** 2
- **State:** fixed

**Found by** a seeded, model-run test of [migrations on both sides](../both-sides-migrate.md), and then seen at da4e7e51.

**How it showed.** Both sides renamed one column. Main also dropped `kind` and added it again. With `--column=t.kind=`, the merge put the old values into the new column.

**Cause.** If both sides had the same names and the same guessed pairing, the flag spoke of both. So the old `kind` of the branch counted as a new column too.

**Fix.** If only one side leaves a doubt about a column, the flag speaks of that side.

**Test.** "added again, beside an equal rename" in `TestNoValueIsLostWhenBothSidesHaveChangedTheColumns`, in `internal/sql/compat`.

**Cost.** None known.
