# A formula keeps the name of a table that is called `events`

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run try of the fix, at fc8fcf34.

**How it showed.** As in [the first bug](qualified-formula-stops-table.md), for a table whose name is a keyword, or a column that begins with a digit.

**Cause.** Dolt stores those without quotes, and the fix looked only for identifiers.

**Fix.** Any word before a dot counts.

**Test.** `TestOnlyATablesNameIsTakenOffAnExpression` in `internal/sql/table/layout`.
