# If one side drops the only view and the other adds another, the merge is refused

- **Root:** 8
- **Grade:** 3
- **State:** fixed

**Found by** a model-run comparison of SQL with MySQL 9.6, at 66ac8b7.

**How it showed.** The merge said that one side had dropped `dolt_schemas`, and no flag settled it.

**Cause.** That table is removed with its last row.

**Fix.** A side that lacks it is merged as one where it is empty.

**Test.** "dropping the last view merges with the creation of another" in
`internal/sql/server/testdata/mergeidentity.txt`. It was seen to fail without the fix.

**Cost.** None.
