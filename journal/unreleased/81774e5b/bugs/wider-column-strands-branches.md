# After main widens a column, a branch that edited the table can never be merged

- **Root:** 8
- **Grade:** 3
- **State:** fixed

**Found by** a model-run trial of everyday migrations beside open branches.

**How it showed.** After a new member of an `ENUM`, or `INT` to `BIGINT`, the merge was refused, even once the branch had made the same change.

**Cause.** A merge took rows into another schema only if each value kept its bytes.

**Fix.** It [converts the values](../merging-rows-that-changed-shape.md#migrations), and names any that does not convert back to itself.

**Test.** `TestMergingMigratedBranchesEqualsMigratingFirst` and `TestAMergeNamesTheRowThatTheMergedSchemaRefuses` in
`internal/sql/compat`. They were seen to fail without the fix.

**Cost.** Two conversions for each such value of a changed row.
