# In a prepared UNION every ? column gets the last parameter's value, so a batch writes the wrong rows

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** Prepare `UPDATE items JOIN (SELECT ? AS id, ? AS price UNION ALL SELECT ?, ?) batch USING (id) SET
items.price = batch.price` and `INSERT INTO added SELECT ?, ? UNION ALL SELECT ?, ?`. Execute each with 1, 10, 300, 400.
Item 400 gets the price, and item 300 does not. The `INSERT` stores (10, 10) and (400, 400). There is no warning. It
depends on the values: with 1, 2, 3, 4 all is right, so tests pass. `SELECT id, ?, ? ... UNION` and `INTERSECT` are
wrong too.

**Cause.** At 9cc68fa: When the sides' types differ (1 is a `TINYINT`, 300 is not), a projection casts each column. It
refers to a column without an id by its name (`internal/sql/compat/setoptypes.go:72`), and all parameters are named `?`.

**Fix.** The casts and the ORDER BY of a set operation find each column by its place, and never by its name
(`setoptypes.go`, `positions.go`).

**Test.** `TestASetOperationKnowsItsColumnsByPlace` in `internal/sql/compat/setoptypes_test.go`. Its cases were seen to
fail against the program of 9cc68fa.

**Cost.** None.
