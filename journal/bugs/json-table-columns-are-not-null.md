# A joined UPDATE from JSON_TABLE, and CREATE TABLE AS of one, fail with a false 1048 if a value is null or missing

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** a test of SQL clients, comparing hand-written and generated SQL with MySQL 9.6, model-run, at 66ac8b7.

**How it showed.** A joined `UPDATE` from `JSON_TABLE`, or a `CREATE TABLE ... SELECT` of one, got error 1048 for a
missing value.

**Cause.** The engine describes those columns as `NOT NULL`, and its joined update tested every column of the join.

**Fix.** The writer tests only the columns of the table that it writes. A table that is created from a `JSON_TABLE` has
nullable columns.

**Test.** `TestACopyOrAChangeKeepsItsRules` in `internal/sql/compat/storedconversions_test.go`. It was seen to fail on
the code of 66ac8b7.

**Cost.** None.
