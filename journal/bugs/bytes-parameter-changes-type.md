# A BLOB parameter is a text or a number, by the bytes that it has

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of drivers and SQL beside MySQL 9.6, at 49fb151c.

**How it showed.** `LEFT(?, 2)` stored four bytes, a latin1 column got other bytes, and an INT took ff for 255.

**Cause.** Bytes that were UTF-8 became a text, and all others a hexadecimal literal.

**Fix.** [One rule](../typed-parameters.md) gives each parameter its type. Bytes stay bytes, except beside a text, whose
collation they take as in MySQL.

**Test.** `TestAParameterHasTheTypeOfItsPlace` in `internal/sql/server/parameters_test.go`, and
`TestAParameterIsStoredAsItsLiteralIs` beside it.

**Cost.** A statement with a text or bytes among its parameters is bound twice, unless it is a fast lookup or a fast
write.
