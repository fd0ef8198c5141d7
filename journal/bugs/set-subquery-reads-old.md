# SET @x = (SELECT ...) skips READ COMMITTED, the minimum position and table locks

- **Root:** 5
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** `SET @n = (SELECT ...)` gave an old value where `SELECT ... INTO` gave the new one or an error.

**Cause.** Every `SET` was let past the checks of a read.

**Fix.** Only one that reads no data is.

**Test.** "a SET that reads is held to the level, the minimum position and table locks" in
`internal/sql/server/testdata/prepared.txt`. It was seen to fail without the fix.

**Cost.** None.
