# SELECT DEFAULT(column) gives error 1815, and rolls back the open transaction

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** a test of SQL clients, comparing hand-written and generated SQL with MySQL 9.6, model-run, at 66ac8b7.

**How it showed.** `SELECT DEFAULT(a) FROM t` got error 1815, and the transaction was rolled back.

**Cause.** The engine resolves its placeholder only as the whole value of a write.

**Fix.** It is refused with error 1235 anywhere else, in `compat/writes.go`.

**Test.** `TestACopyOrAChangeKeepsItsRules` in `internal/sql/compat/storedconversions_test.go`. It was seen to fail on
the code of 66ac8b7.

**Cost.** MySQL answers such a query.
