# CREATE VIEW fails with "unable to get sub statement" if anything follows it in a multi-statement query

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** a test of SQL clients, comparing hand-written and generated SQL with MySQL 9.6, model-run, at 66ac8b7.

**How it showed.** `CREATE VIEW ...; SELECT 1` in one query failed with "unable to get sub statement".

**Cause.** The parser puts the end of the view's query past the statement.

**Fix.** `endViewText` in `compat/viewtext.go` keeps it inside.

**Test.** `TestAViewIsCreatedInAScript` in `internal/sql/server/descriptions_test.go`. It was seen to fail on the code
of 66ac8b7.

**Cost.** None.
