# A dropped column's value merges into one that a revert has restored

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of random migrations whose values spell their columns, at 62e3f35c.

**How it showed.** Main swapped in a table in which `code` was called `ref`, and a branch added a row. Main renamed `grade` to `code`, reverted it all, and swapped in a plain copy.
The row's grade landed among the codes.

**Cause.** The revert said that it had brought `code` back. But the way from the branch had never lost that column, so the table was paired by names all the same.

**Fix.** A column that was brought back is not its namesake, unless the revert also says that it continues that (`recreate` in `table/merge/columnlives.go`).
It is then a gained column, and [the last rule of merges](../the-last-rule-of-merges.md) refuses the value.

**Test.** `TestAColumnThatARevertBringsBackIsNotItsNamesake` in `internal/sql/compat`, seen to fail without the fix.

**Cost.** None was seen.
