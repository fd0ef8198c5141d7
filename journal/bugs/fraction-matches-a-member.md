# A fraction matches a member in CASE and NULLIF

- **Grade:** 2
- **State:** open

**Found by** a model-run comparison with MySQL 9.6.

**How it showed.** With an `ENUM` at its second member and a `DOUBLE` of 2.1, `CASE e WHEN d` matches, though `e = d` is
false.

**Cause.** The engine converts the number to the member's type.

**Fix.** None yet. It needs a rule that stored definitions do not pass, or their values and keys would no longer match
them.

**Test.** An expected failure in `TestRareExpressionsAnswerAsInMySQL` in `internal/sql/compat`.

**Cost.** None.
