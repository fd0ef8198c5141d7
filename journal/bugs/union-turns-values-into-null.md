# A UNION turns TIME and binary values into NULL when the other side has a NULL or a text there

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** a test of outside test suites beside MySQL, model-run, at 9cc68fa.

**How it showed.** `INSERT INTO calls SELECT id, NULL, NULL FROM walks UNION ALL SELECT id, leaves, code FROM trains`,
where `leaves` is the `TIME` 07:45:00 and `code` the `VARBINARY` x'c0ffee'. Or select the `TIME`, or a `DATE`, and add
`UNION ALL SELECT 'none'`. The train is stored with NULL for both, and no error. Beside a text the `TIME` is NULL too,
and the `DATE` becomes '2024-06-01 00:00:00'.

**Cause.** At 9cc68fa: Where the sides' types differ, go-mysql-server casts both to text
(sql/planbuilder/set_op.go:165). That cast gives NULL for what it cannot convert (sql/expression/convert.go:322).
internal/sql/compat/commontype.go:29 and :43 give no common type for these pairs, so setoptypes.go:19 leaves the cast in
place.

**Fix.** `commonType` has an answer for every two types, and the engine's casts are always replaced. An ENUM or a SET
becomes a text.

**Test.** `TestASetOperationKeepsValuesOfAnyTwoTypes` in `internal/sql/compat/setoptypes_test.go`. Its cases were seen
to fail against the program of 9cc68fa.

**Cost.** None.
