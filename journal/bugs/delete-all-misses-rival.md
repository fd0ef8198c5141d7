# DELETE without a condition does not clash on a table that has AUTO_INCREMENT

- **Root:** 5
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** Two jobs each emptied and refilled a table, and it ended with the rows of both.

**Cause.** Only a truncation locked the table, and the engine does not truncate one that has `AUTO_INCREMENT`.

**Fix.** Any `DELETE` of one table without a condition or a limit locks it.

**Test.** "a DELETE without a condition clashes with any change of a table that has AUTO_INCREMENT" in
`internal/sql/server/testdata/protection.txt`. It was seen to fail without the fix.

**Cost.** None.
