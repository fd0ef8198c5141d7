# Two racing RENAME TABLEs of one table both succeed, and its rows are then in two tables

- **Root:** 5
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** Two renames of one table both succeeded, and its rows were in two tables.

**Cause.** A replay took a table that both sides had removed as agreed.

**Fix.** It clashes, so the second statement runs again and finds no table.

**Test.** `TestARenameOrADropSeesWhatLandedBeforeIt` in `internal/sql/server/rivals_test.go`. It was seen to fail
without the fix.

**Cost.** None.
