# Dropping a column of a renamed table makes merges of its successor clash

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes to merges and writes, at 5e2b657.

**How it showed.** After `RENAME TABLE t TO t_old; CREATE TABLE t`, a drop of `t_old.c` made edits of `t.c` clash.

**Cause.** The two tables have the same tags, and [the fix for a column that is added
again](q13-merge-into-column-added-again.md) knew a drop by its tag alone.

**Fix.** A drop counts only for the table that had it, followed through its renames.

**Test.** `TestOnlyADropThatStillCountsMakesAColumnAnother` in `internal/sql/compat/mergehistory_test.go`, which fails
without the fix.

**Cost.** None.
