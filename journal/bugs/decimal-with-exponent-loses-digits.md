# A DECIMAL parameter that is spelt with an exponent goes through a DOUBLE

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of drivers and SQL beside MySQL 9.6, at 49fb151c.

**How it showed.** Adding `0E-18` turned 1000.123456789012345678 into 1000.1234567890124.

**Cause.** The parameter became a literal of the same spelling, in which an exponent means `DOUBLE`.

**Fix.** [One rule](../typed-parameters.md) gives each parameter its type. A DECIMAL is bound as a value, and not as its
spelling.

**Test.** `TestAParameterHasTheTypeOfItsPlace` in `internal/sql/server/parameters_test.go`, and the seeded
`TestGeneratedAmountsMeanWhatTheirLiteralsDo` beside it.

**Cost.** None.
