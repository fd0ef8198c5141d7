# A large id that is sent as a text matches its neighbours in a computed BIGINT

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of drivers and SQL beside MySQL 9.6, at 49fb151c.

**How it showed.** `DELETE ... WHERE COALESCE(parent, id) = ?` removed four rows for two.

**Cause.** Comparisons were left out of the marking of amounts, so both sides became a `DOUBLE`.

**Fix.** [One rule](../typed-parameters.md) gives each parameter its type. That holds for comparisons, lists, rows,
`BETWEEN`, `CASE`, `NULLIF` and `FIELD`.

**Test.** `TestAParameterHasTheTypeOfItsPlace` in `internal/sql/server/parameters_test.go`, and the seeded
`TestGeneratedAmountsMeanWhatTheirLiteralsDo` beside it.

**Cost.** A statement with a text or bytes among its parameters is bound twice, unless it is a fast lookup or a fast
write.
