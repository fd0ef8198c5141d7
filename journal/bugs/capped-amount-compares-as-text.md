# LEAST(stock + ?, ?) compares numbers that are sent as texts by their letters

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of drivers and SQL beside MySQL 9.6, at 49fb151c.

**How it showed.** With '5' and '100', a stock of 4 became 100. `GREATEST` and `ORDER BY COALESCE` erred too.

**Cause.** A text became a number only if the syntax had a bare column or a literal beside it.

**Fix.** [One rule](../typed-parameters.md) gives each parameter its type. Beside any expression that is a number, a
text is one.

**Test.** `TestAParameterHasTheTypeOfItsPlace` in `internal/sql/server/parameters_test.go`, and the seeded
`TestGeneratedAmountsMeanWhatTheirLiteralsDo` beside it.

**Cost.** A statement with a text or bytes among its parameters is bound twice, unless it is a fast lookup or a fast
write.
