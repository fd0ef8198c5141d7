# `JSON_TYPE` of a stored date or decimal differs from MySQL's

- **Root:** 6
- **Grade:** 2
- **State:** open

**Found by** go-mysql-server's own suite, before 9cc68fa.

**How it showed.** Store `JSON_OBJECT('day', d, 'price', 2.5)`. Their types are then `STRING` and `DOUBLE`, where MySQL
has `DATE` and `DECIMAL`.

**Cause.** A document is stored as its text, which is Dolt's format.

**Fix.** None: it needs a format that Dolt cannot read.

**Test.** `TestAStoredDocumentKeepsTheTypesOfItsValues` in `internal/sql/compat/rarevalues_test.go` shows it.

**Known issue.** A stored JSON document is its text, so a date in it comes back as a string, and a decimal such as 2.5
as a double. `CAST` the value when you read it.
