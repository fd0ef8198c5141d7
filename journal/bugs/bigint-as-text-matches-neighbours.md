# A BIGINT key sent as a text also matches its neighbours, and DELETE removes their rows

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** `notes` has five rows whose `id` and `owner` are 1234567890123456789 to ...793. As text or prepared:
`WHERE owner = '1234567890123456790'`; `WHERE id > '...790' ORDER BY id LIMIT 10`; `DELETE ... WHERE owner = '...790'`.
The first gives all five owners' rows. The page is empty, though it goes by the primary key. The `DELETE` removes all
five. `IN`, `<>`, `BETWEEN` and `CASE` are wrong too. Only `=` and `IN` that an index serves are exact, so the same
condition gives other rows with and without an index.

**Cause.** At 9cc68fa: A text beside a number is compared as a `DOUBLE` (go-mysql-server's comparison;
`internal/sql/compat/fittedconstants.go` and `comparisonparts.go` do not restate it).

**Fix.** A constant text of digits beside an integer column becomes an integer, in every kind of comparison
(`comparednumbers.go`). In a few forms, such as a simple CASE, that is more exact than MySQL.

**Test.** `TestAnIntegerEqualsOnlyItsOwnText` in `internal/sql/compat/comparednumbers_test.go`. Its cases were seen to
fail against the program of 9cc68fa.

**Cost.** None.
