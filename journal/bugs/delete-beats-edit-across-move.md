# Across a moved column, a delete beats an edit to NULL without a clash

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges across migrations, at 5d66cd27.

**How it showed.** Main moved `b` to `c` by add, copy and drop, and set one row's value to NULL. A branch deleted that row. The merge deleted it, though an edit and a delete clash.

**Cause.** The base gets the new column with its default, so the edited row looked untouched.

**Fix.** A deleted row is judged like a new one: it clashes if it has a value in a column that the other side has lost, or replaced, while gaining any.
If both sides moved the column, the table clashes. Each clash names `--column`.

**Test.** `TestAnEditToNullClashesWithADeleteAcrossAMove` in `internal/sql/compat`, seen to fail without the fix.

**Cost.** After an `ADD` and an unrelated `DROP`, the delete of such a row needs `--column=TABLE.OLD=`, as a new row does.
To ask whether the new column has any value would spare some, but miss an edit that cleared them all.
