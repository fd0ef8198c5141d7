# A joined UPDATE with a table alias skips the table's CHECK

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** trying public bug reports on other systems, model-run, at 9cc68fa.

**How it showed.** A balance of -15 was stored under `CHECK (balance >= 0)`.

**Cause.** The engine bound the check to the table's name, and the row had the alias.

**Fix.** [One write path](../one-write-path.md): each table's coder tests its checks.

**Test.** `TestAJoinedUpdateAppliesEachTablesOwnRules` in `internal/sql/compat/writes_test.go`. The test as a whole was
seen to fail on the code of 9cc68fa.

**Cost.** None.
