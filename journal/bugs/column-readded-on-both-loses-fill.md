# A merge loses the values that one side filled into a column which both dropped and added again

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes to merges and writes, at 5e2b657.

**How it showed.** Both branches ran `DROP total; ADD total`, and main filled it with the values that it had before.
After the merge it was NULL.

**Cause.** The sides were compared with the base's values of the old column, so main looked unchanged.

**Fix.** The merge first gives such a column its default in the base.

**Test.** `TestAColumnThatBothSidesAddedAgainKeepsWhatEachFilledIn` in `internal/sql/compat/mergehistory_test.go`, which
fails without the fix.

**Cost.** That merge rewrites the base's table, as each side has rewritten its own.
