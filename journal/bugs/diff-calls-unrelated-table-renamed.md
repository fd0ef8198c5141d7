# A diff took an unrelated table for a renamed one

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of merges and history, at 49fb151c.

**How it showed.** Two layers were each loaded as `incoming` and renamed. With one dropped and the other added, `dolt_diff_summary` said
renamed, and `dolt_diff` called new rows modified.

**Cause.** Tables that shared a tag were paired, and tags come from the first name.

**Fix.** The [lineage](../which-column-is-which.md) must confirm a rename. It also pairs the columns, where tags and names leave a doubt.

**Test.** `diffidentity.txt` in the scripts of `internal/sql/server`.

**Cost.** Such a diff reads the landmarks between its commits.
