# After a column is moved to one with a default, a merged new row's NULL becomes that default

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges across migrations, at 5d66cd27.

**How it showed.** Main added `c INT DEFAULT 5`, copied `b` into it, and dropped `b`. A branch's new row with NULL in `b` merged with 5.

**Cause.** NULL was no value to [the last rule of merges](../the-last-rule-of-merges.md).

**Fix.** It is one if any gained column could hold it and has another default.

**Test.** `TestANullInALostColumnDoesNotBecomeADefault` in `internal/sql/compat`, seen to fail without the fix.

**Cost.** After such an `ADD` and an unrelated `DROP`, every new row clashes until the drop is stated.
