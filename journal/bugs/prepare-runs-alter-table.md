# PREPARE runs an ALTER TABLE and commits it, and EXECUTE runs it a second time

- **Root:** 5
- **Grade:** 1
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** `PREPARE` of an `ALTER TABLE` dropped a column, and `EXECUTE` dropped another.

**Cause.** `PREPARE` went through the executor, whose steps for `ALTER TABLE` looked only at the inner statement.

**Fix.** `PREPARE` only binds names, by the same function as the binary protocol.

**Test.** "PREPARE does not run an ALTER TABLE" in `internal/sql/server/testdata/prepared.txt`. It was seen to fail
without the fix.

**Cost.** None.
