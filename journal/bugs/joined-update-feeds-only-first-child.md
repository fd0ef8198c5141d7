# A joined `UPDATE` shows the first table's new value to only one of its partners

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes to merges and writes, at 5e2b657.

**How it showed.** `SET o.rate = 20, l.rate = o.rate` gave one line 20 and the others the old rate. MySQL and 9cc68fa
give 20 to all.

**Cause.** A row that the join gives again is not changed again, and so kept its old values in the joined row.

**Fix.** Its new values are remembered, and shown beside each later partner.

**Test.** `TestEachPartnerOfARowSeesItsNewValues` in `internal/sql/compat/writes_test.go`, which fails without the fix.

**Cost.** Memory for each changed row of the first table, in a statement whose other assignments read what it assigns.
