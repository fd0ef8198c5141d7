# A merge takes any table that is renamed into place for a copy

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** merging 25 kinds of swap with an insert, an update and a delete, model-run, at a8082c7e. No release had it: fba1b24c refused all of them.

**How it showed.** After two tables had traded names, a branch's inserts and deletes went to the wrong one. After a copy with other keys,
a row that the branch had deleted lived on. After one whose columns had traded names, its new rows had their values in the wrong columns.

**Cause.** [A swap was followed](../merging-rows-that-changed-shape.md#a-copy-that-is-swapped-in) if the names of the columns matched. The rule for
replaced tables guards only rows that both sides have, and so no insert, and no delete of a key that the new table lacks.

**Fix.** A swap is followed only if both tables had the same keys and values at that commit. Comparing bytes was not enough, since the usual
reason for a copy is a wider type. So rows whose bytes differ are converted and compared one by one.

**Test.** `TestNoEditFollowsATableThatWasSwappedInWithOtherRows` in `internal/sql/compat`. It was seen to fail without the fix.

**Cost.** A merge across a swap reads both tables. A copy that filters or changes rows is refused, as it was before.
