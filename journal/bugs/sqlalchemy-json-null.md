# Through SQLAlchemy, a JSON member that is null is read as the text 'null' or the number 0

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** Store `{"name": null, "lanes": null}`. Read and filter it with SQLAlchemy's `.as_string()` and
`.as_integer()`. They send `CASE JSON_EXTRACT(tags, '$."name"') WHEN 'null' THEN NULL ELSE ... END`. `('null', 0)`. `IS
NULL` misses the row, and `lanes = 0` finds it.

**Cause.** At 9cc68fa: The simple `CASE` compares its operand as `=` does, as JSON, where JSON null is not the JSON
string "null" (`internal/sql/compat/choices.go`).

**Fix.** The JSON operand of a simple CASE is cast to a text.

**Test.** `TestASimpleCaseComparesJSONAsText` in `internal/sql/compat/comparednumbers_test.go`. Its cases were seen to
fail against the program of 9cc68fa.

**Cost.** None.
