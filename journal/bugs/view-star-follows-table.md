# A view with `SELECT *` shows values under the wrong names after its table's columns are moved

- **Root:** 6
- **Grade:** 2
- **State:** open

**Found by** trying public bug reports on other systems, model-run, at 9cc68fa.

**How it showed.** After `MODIFY cost ... AFTER id`, a view gave the cost as the price.

**Cause.** The text is stored, and `*` is expanded at each read.

**Fix.** None yet.

**Test.** A case in `internal/sql/compat/differences_test.go`, an expected failure.

**Cost.** None.

**Tries that failed.** A parser for views, which restates a view's text as statements are restated, mended this. But it hid the
corrected parser from two checks of its type, so that a plain `DELETE` removed wrong rows, and it was left out.

**Known issue.** A view's `*` is expanded at each read, so moving a table's columns can show values under the wrong names. Name a
view's columns in its `SELECT`.
