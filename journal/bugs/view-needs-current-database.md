# A view cannot be read on a connection that has chosen no database

- **Root:** 6
- **Grade:** 3
- **State:** open

**Found by** a model-run test of replication, at 9cc68fa.

**How it showed.** `SELECT * FROM atlas.names` gave error 1046.

**Cause.** The engine asks for the current database in order to restore it.

**Fix.** None yet.

**Test.** A case in `internal/sql/compat/differences_test.go`, an expected failure.

**Cost.** None.

**Tries that failed.** A parser for views, which restates a view's text as statements are restated, mended this. But it hid the
corrected parser from two checks of its type, so that a plain `DELETE` removed wrong rows, and it was left out.

**Known issue.** Reading a view gives error 1046 if the connection has no database. Choose any.
