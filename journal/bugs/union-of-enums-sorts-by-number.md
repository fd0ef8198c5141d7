# A UNION of two like ENUM columns is sorted by the members' numbers, where MySQL sorts it as a text

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of generated SQL against MySQL, model-run, at 9cc68fa.

**How it showed.** `orders.state` and `archive.state` are `ENUM('new', 'paid', 'done')`. Run `SELECT id, state FROM
orders UNION ALL SELECT id, state FROM archive ORDER BY state LIMIT 2`. 'new' and 'paid'. A derived table and
`GROUP_CONCAT ... ORDER BY` over the UNION go by number too.

**Cause.** At 9cc68fa: internal/sql/compat/commontype.go:29 leaves two equal types as they are.

**Fix.** `commonType` has an answer for every two types, and the engine's casts are always replaced. An ENUM or a SET
becomes a text.

**Test.** `TestASetOperationKeepsValuesOfAnyTwoTypes` in `internal/sql/compat/setoptypes_test.go`. Its cases were seen
to fail against the program of 9cc68fa.

**Cost.** None.
