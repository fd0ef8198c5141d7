# CREATE TABLE ... SELECT does not test its rows against its CHECK, and CHANGE ... with a bare KEY makes no key

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients, comparing hand-written and generated SQL with MySQL 9.6, model-run, at 66ac8b7.

**How it showed.** `CREATE TABLE ... (CHECK ...) SELECT` stored rows that broke the check. `CHANGE id k INT KEY` made no
key.

**Cause.** The engine tested checks only in the statements that it planned them for. It takes `KEY` alone for a primary
key only in `CREATE TABLE`.

**Fix.** The writer tests the checks on every route. `KEY` is restated as `PRIMARY KEY`. A copied column also keeps its
`ON UPDATE` and its bounds.

**Test.** `TestACopyOrAChangeKeepsItsRules` in `internal/sql/compat/storedconversions_test.go`. It was seen to fail on
the code of 66ac8b7.

**Cost.** None.
