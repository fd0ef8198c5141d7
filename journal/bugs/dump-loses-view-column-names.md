# A dump leaves out a view's list of column names, so the restored view gives other columns under those names; and it cuts WITH CHECK OPTION to `with`

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients, comparing hand-written and generated SQL with MySQL 9.6, model-run, at 66ac8b7.

**How it showed.** A restored view had its query's own names for its columns. After `WITH CHECK OPTION` the dump's text
ended in `with`.

**Cause.** The engine shows only a view's name and query, and the parser puts the query's end one word late.

**Fix.** `compat/viewtext.go` prints the list of names, and mends the end.

**Test.** `TestAViewIsShownWithItsColumns` in `internal/sql/compat/storedconversions_test.go`. It was seen to fail on
the code of 66ac8b7.

**Cost.** `WITH CHECK OPTION` is not shown. It has no effect, since a view cannot be written to.
