# A VALUES table clamps its numbers to the type of the first row, so a batch updates the wrong row

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** `SELECT * FROM (VALUES ROW(1, 10), ROW(300, 2000)) batch (id, price)`. Then `UPDATE items JOIN` that
table, which is MySQL 8's usual batch update. (1, 10) and (127, 127), with no warning. Item 127 is priced at 127, and
item 300 is left alone.

**Cause.** At 9cc68fa: go-mysql-server's `ValueDerivedTable` takes the first row's integer type (`TINYINT`), and
converts the others without looking at the range. `internal/sql/compat` has no correction for it.

**Fix.** A column of VALUES gets the type that a UNION of its rows would, and every reference to a computed column gets
that column's real type.

**Test.** `TestATableOfValuesHoldsAllItsRows` in `internal/sql/compat/setoptypes_test.go`. Its cases were seen to fail
against the program of 9cc68fa.

**Cost.** None.
