# A date in a stored document is greater than every `DATE`

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** a model-run review of the known issues, at db34dfc.

**How it showed.** `DELETE FROM events WHERE j->'$.day' > CURDATE()` removed a row of 2024.

**Cause.** The engine compared the two in a way of its own, in which the document always came out greater. MySQL goes by
the type that the value had when it entered the document, which [ours do not remember](q46-stored-json-loses-types.md).

**Fix.** Comparing a JSON value with a date or a time is refused, with error 1235, and the message names `->>`. It is
one rule in `datePair`, which all forms of comparison pass.

Comparing the text as a date was the other option. It is what a user means, but not MySQL's answer: 9.6 finds
`'"2024-03-01"'` less than every date, an equal one too, and for the same values gave 0 with `=` and 1 with `IN (SELECT
...)`. A `DELETE` would then remove rows that MySQL keeps.

The refusal comes when a value is compared, and not when the statement is planned. The correction of a stored check
drops errors of planning, so the check would have kept its wrong answer.

**Test.** `TestADocumentIsNotComparedWithADate` in `internal/sql/compat/documentdates_test.go`, with 21 conditions in
four kinds of statement.

**Cost.** A table with such a check or generated column takes no writes that evaluate it, until it is changed to use
`->>`.
