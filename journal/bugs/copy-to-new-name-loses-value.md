# After a column is moved by add, copy and drop, a merged new row loses its value

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of random migrations whose values spell their columns, at 62e3f35c.

**How it showed.** Main added `name_en`, copied `name` into it, and dropped `name`. An older branch's new row merged with NULL for its name. That was 562 of 659 wrong merges.
The manual allowed it, and Dolt does the same.

**Cause.** Only a copy that took the name of the old column counted as that. Any other drop was a plain one, across which a new row leaves its value out.

**Fix.** By [the last rule of merges](../the-last-rule-of-merges.md), a value in a lost column clashes if any column was gained. `--column` carries it over.

**Test.** `TestAValueInALostColumnClashesIfAnyWasGained` in `internal/sql/compat`, seen to fail without the fix.

**Cost.** After an `ADD` and an unrelated `DROP`, a new row with a value in the dropped column clashes too.
