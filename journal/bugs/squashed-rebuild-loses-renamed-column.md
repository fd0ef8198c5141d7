# After the squash of a rebuild that renames a column, a merged new row loses its value

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of random migrations whose values spell their columns, at 62e3f35c.

**How it showed.** A branch made a table anew with one column under another name, and main squashed that. An older branch's new row merged without the value. Without the squash it clashed.

**Cause.** The doubt was kept with the commit that made the table anew. The squash showed only a drop and an addition.

**Fix.** By [the last rule of merges](../the-last-rule-of-merges.md), a value in a lost column clashes if any column was gained. `--column` carries it over.

**Test.** `TestAValueInALostColumnClashesIfAnyWasGained` in `internal/sql/compat`, seen to fail without the fix.

**Cost.** After an `ADD` and an unrelated `DROP`, a new row with a value in the dropped column clashes too.
