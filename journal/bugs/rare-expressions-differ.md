# Four rare expressions differ from MySQL's

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of clients and connectors, at 49fb151c.

**How it showed.** `JSON_TABLE` rounds 2.5 to the `INT` 3, not 2. Under `PIPES_AS_CONCAT`, `1||2^3` is 11, not 15. `GREATEST` of a
`DATETIME` and a date as text lacks the time. A `JSON` column takes the number 5, where MySQL gives error 3140. Later comparisons added
these: a member from a subquery was tested and computed with by its number, `LIKE` on a `BIT` ignored case, a double was rounded to a
`YEAR`, a bit literal as a text's default gave its digits, and a constant `TIME` as a condition got error 1105.

A double of 2.5 in an `INTERVAL` counted as 3, and two aggregates whose subqueries differ only in their database got an internal error.

**Cause.** `JSON_TABLE` went through a text. The parser ranks `^` above `||`. `GREATEST` gave the text that won as it was. The engine makes
a document of any number. It also evaluates a `SET`, and a constant condition, before our corrections of expressions.

**Fix.** Each follows MySQL. A stored default or formula may still give a JSON column a number.

**Test.** `TestRareExpressionsAnswerAsInMySQL` in `internal/sql/compat`.

**Cost.** A program that writes a bare number to a JSON column must send it as a text.
