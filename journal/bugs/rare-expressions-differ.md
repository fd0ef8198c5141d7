# Four rare expressions differ from MySQL's

- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of clients and connectors, at 49fb151c.

**How it showed.** `JSON_TABLE` rounds 2.5 to the `INT` 3, not 2. Under `PIPES_AS_CONCAT`, `1||2^3` is 11, not 15.
`GREATEST` of a `DATETIME` and a date as text lacks the time. A `JSON` column takes the number 5, where MySQL gives
error 3140.

**Cause.** Four separate ones, not traced.

**Fix.** None was tried yet.

**Test.** An expected failure in `TestRareExpressionsAnswerAsInMySQL` in `internal/sql/compat`.

**Cost.** None.
