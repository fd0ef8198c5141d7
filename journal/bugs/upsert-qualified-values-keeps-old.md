# An upsert with `VALUES(t.c)` reads the old row, so the new value is silently dropped

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** a test of outside test suites beside MySQL, model-run, at 9cc68fa.

**How it showed.** `name = VALUES(depots.name)` kept the old name.

**Cause.** The engine points only an unqualified `VALUES()` at the new row.

**Fix.** `VALUES()` is marked in the syntax tree, and bound to the new row when the upsert runs. That also serves a
column that the statement leaves out.

**Test.** `TestAnUpsertReadsTheRowsThatItNames` in `internal/sql/compat/writes_test.go`. The test as a whole was seen to
fail on the code of 9cc68fa.

**Cost.** None.
