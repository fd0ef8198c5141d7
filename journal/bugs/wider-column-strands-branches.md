# A wider column stranded every branch that had edited its table

- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of merges, at db34dfc.

**How it showed.** After main gave an `ENUM` a member, or made an `INT` a `BIGINT`, no such branch could merge, not even after the same
change.

**Cause.** Only types that store the same bytes counted as convertible.

**Fix.** Any type that has all the old one's values does, and rows are converted by the code of `ALTER TABLE`.

**Test.** `TestAMigrationMergesWhetherOneSideRanItOrBoth`.

**Cost.** None.

## The first mend

This is the record from `81774e5b`, [which was not released](../unreleased/README.md#after-49fb151c). The tests that it names are that tree's.

**Found by** a model-run trial of everyday migrations beside open branches.

**How it showed.** After a new member of an `ENUM`, or `INT` to `BIGINT`, the merge was refused, even once the branch had made the same change.

**Cause.** A merge took rows into another schema only if each value kept its bytes.

**Fix.** It [converts the values](../unreleased/81774e5b/merging-rows-that-changed-shape.md#migrations), and names any that does not convert back to itself.

**Test.** `TestMergingMigratedBranchesEqualsMigratingFirst` and `TestAMergeNamesTheRowThatTheMergedSchemaRefuses` in
`internal/sql/compat`. They were seen to fail without the fix.

**Cost.** Two conversions for each such value of a changed row.
