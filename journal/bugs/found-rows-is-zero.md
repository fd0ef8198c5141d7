# FOUND_ROWS() was 0 after LIMIT 0 or a COMMIT

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL, at 49fb151c.

**How it showed.** A sorted page with `LIMIT 0` counted no rows, and `COMMIT`, `BEGIN` or `SET` replaced the count.

**Cause.** The engine's sort reads nothing for no rows, and the engine counts the result of every statement.

**Fix.** Such a page is counted without the sort. Statements of transactions and settings, and plain inserts and
deletes, keep the count.

**Test.** `TestFoundRowsAreThoseOfTheLastQuery` in `internal/sql/compat`.

**Cost.** None.
