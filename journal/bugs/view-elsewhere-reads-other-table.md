# `CREATE VIEW other.v` reads the tables of `other`, and not those of the current database

- **Root:** 6
- **Grade:** 2
- **State:** open

**Found by** a model-run test of the leads on SQL, at 9cc68fa.

**How it showed.** The view gave the rows of its own database's table of that name.

**Cause.** The text is checked in the current database, and read in the view's.

**Fix.** None yet.

**Test.** A case in `internal/sql/compat/differences_test.go`, an expected failure.

**Cost.** None.

**Tries that failed.** A parser for views, which restates a view's text as statements are restated, mended this. But it hid the
corrected parser from two checks of its type, so that a plain `DELETE` removed wrong rows, and it was left out.

**Known issue.** A view that is created in another database than the current one reads that database's tables. Qualify its tables.
