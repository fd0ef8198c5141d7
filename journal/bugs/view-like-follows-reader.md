# A reader's `NO_BACKSLASH_ESCAPES` was said to change the rows of a view with `LIKE`

- **Grade:** 2
- **State:** fixed

**Found by** a model-run reading of what the journal and the documents admit, at 49fb151c.

**How it showed.** It did not. Views with a literal pattern, with a column's and over another view give a reader in that mode
the rows that their maker meant. It is in MySQL 9.6 that the reader's mode changes them. That was not copied.

**Cause.** None. The mode is applied to the text of a statement, and not to that of a stored view.

**Fix.** None was needed.

**Test.** `TestAViewsPatternIgnoresItsReadersMode` in `internal/sql/compat`, which never failed.

**Cost.** None.
