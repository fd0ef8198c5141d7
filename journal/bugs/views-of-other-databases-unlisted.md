# `information_schema` leaves out the views of other databases than the current one

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a model-run comparison of views with MySQL, at b8a9ce9.

**How it showed.** `information_schema.views` and `columns` had no row for a view of `atlas` unless `atlas` was the
current database.

**Cause.** The engine plans each view's text in the current database, and skips a view that fails.

**Fix.** Each table in a stored view is given the view's own database when the text is parsed (`compat/home.go`).

**Test.** `TestTheViewsOfEveryDatabaseAreListed` in `internal/sql/compat/views_test.go`, which fails without the fix.

**Cost.** None.
