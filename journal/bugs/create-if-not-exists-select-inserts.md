# CREATE TABLE IF NOT EXISTS ... SELECT inserts its rows into a table that exists

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** trying public bug reports on other systems, model-run, at 9cc68fa.

**How it showed.** The second run doubled the rows.

**Cause.** The engine inserts whether or not it has created the table.

**Fix.** The statement ends with a note if the table exists.

**Test.** `TestATableThatExistsIsNotFilledAgain` in `internal/sql/compat/altertable_test.go`. The test as a whole was
seen to fail on the code of 9cc68fa.

**Cost.** None.
