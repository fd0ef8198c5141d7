# An amount that is sent as a text loses digits in ? * ?, ROUND, ABS and CASE

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of drivers and SQL beside MySQL 9.6, at 49fb151c.

**How it showed.** `total = ? * ?` with '0.145' and '3' stored 0.43 for 0.44, and a BIGINT was 20 off.

**Cause.** Amounts were marked in the syntax, one level deep. Any other text among numbers was a `DOUBLE`.

**Fix.** [One rule](../typed-parameters.md) gives each parameter its type. An expression of nothing but parameters takes
it from further out, as far as the assigned column.

**Test.** `TestAParameterHasTheTypeOfItsPlace` in `internal/sql/server/parameters_test.go`, and the seeded
`TestGeneratedAmountsMeanWhatTheirLiteralsDo` beside it.

**Cost.** A statement with a text or bytes among its parameters is bound twice, unless it is a fast lookup or a fast
write.
