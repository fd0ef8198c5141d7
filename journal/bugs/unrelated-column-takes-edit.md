# An edit merges into an unrelated column that took the name of a dropped one

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of random migrations whose values spell their columns, at 62e3f35c.

**How it showed.** Main copied `code` to `ref`, dropped it, and renamed `grade`, another new column, to `code`. An older branch's edit of `code` landed among the grades.

**Cause.** A column that stood beside a dropped one and then took its name counted as its copy, whatever its values were.

**Fix.** By [the last rule of merges](../the-last-rule-of-merges.md), a value clashes in a column that a copy with other values has replaced. `--column` says where it belongs.

**Test.** `TestAValueClashesInAColumnThatAnInexactCopyReplaced` in `internal/sql/compat`, seen to fail without the fix.

**Cost.** A merge across a copy reads the table once. A copy that converts its values, or has only NULLs, needs the flag.
