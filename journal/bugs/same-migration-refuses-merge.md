# The same migration on both sides refused the merge

- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of merges, at db34dfc.

**How it showed.** Both branches ran one `ADD COLUMN ... DEFAULT`, and the merge said that both had rewritten the table.

**Cause.** A side's edits were found by comparing stored bytes with the base, which had another form.

**Fix.** If both sides have one new schema, the base is migrated to it first.

**Test.** `TestAMigrationMergesWhetherOneSideRanItOrBoth`.

**Cost.** Such a merge rewrites the base's table once.

## The first mend

This is the record from `81774e5b`, [which was not released](../unreleased/README.md#after-49fb151c). The tests that it names are that tree's.

**Found by** a model-run trial of everyday migrations beside open branches.

**How it showed.** Both sides added a column with a default, and the merge was refused: "both sides rewrote it".

**Cause.** A merge finds one side's changes by comparing its bytes with the base's, and neither side had the base's layout any more.

**Fix.** The base is [given that side's columns first](../unreleased/81774e5b/merging-rows-that-changed-shape.md#when-both-sides-migrated).

**Test.** `TestMergingMigratedBranchesEqualsMigratingFirst` and `TestSchemasMergeByTheirParts` in `internal/sql/compat`.
They were seen to fail without the fix.

**Cost.** Such a merge takes about as long as the migration did.
