# Diffs did not show a change of foreign keys

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of merges and history, at 49fb151c.

**How it showed.** A branch dropped a foreign key, and `dolt_diff_summary` and `dolt_diff` showed nothing.

**Cause.** Only tables' addresses were compared, and the keys are in the root value.

**Fix.** A table's own keys count as part of its schema.

**Test.** `diffidentity.txt` in the scripts of `internal/sql/server`.

**Cost.** None.
