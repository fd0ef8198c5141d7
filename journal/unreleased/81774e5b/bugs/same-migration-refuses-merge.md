# A branch that has run the same migration as main cannot be merged

- **Root:** 8
- **Grade:** 3
- **State:** fixed

**Found by** a model-run trial of everyday migrations beside open branches.

**How it showed.** Both sides added a column with a default, and the merge was refused: "both sides rewrote it".

**Cause.** A merge finds one side's changes by comparing its bytes with the base's, and neither side had the base's layout any more.

**Fix.** The base is [given that side's columns first](../merging-rows-that-changed-shape.md#when-both-sides-migrated).

**Test.** `TestMergingMigratedBranchesEqualsMigratingFirst` and `TestSchemasMergeByTheirParts` in `internal/sql/compat`.
They were seen to fail without the fix.

**Cost.** Such a merge takes about as long as the migration did.
