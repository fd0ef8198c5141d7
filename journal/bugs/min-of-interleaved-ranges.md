# `MIN` or `MAX` of a primary key's first column is wrong under a list or a `<>` on its second

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** generated SQL against MySQL, seed 400756.

**How it showed.** With the key `(owner, id)` and the rows (1, 35) and (3, 1), `SELECT MIN(owner) ... WHERE id NOT IN
(9)` gave 3.

**Cause.** Only the first row of the search was read. Its ranges are read one after the other, and here each spans all
owners.

**Fix.** The shortcut is taken only if the ranges ascend in the first column (`ascendsInFirstColumn` in
`internal/sql/table/plans/extreme.go`).

**Test.** `TestRangesThatInterleaveAreNotTakenForTheOrderOfAnIndex` in `internal/sql/compat/joinkeys_test.go`.

**Cost.** None.
