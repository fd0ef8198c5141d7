# A NULL in a `JSON` column counts as a value in a comparison of rows

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run check at a2eff72, as a lead, and repeated beside MySQL 9.6 at ba63629a.

**How it showed.** `(n, doc) = (1, 5)` was false where `doc` is NULL, and not NULL. So `DELETE ... WHERE (n, doc) NOT IN
(...)` removed a row that MySQL keeps.

**Cause.** The engine converts the values of two rows before it looks for NULLs, and makes the JSON value null of one.

**Fix.** Rows with a document are compared value by value (`compat/documentrows.go`).

**Test.** `TestANullBesideADocumentInARowIsUnknown` in `internal/sql/compat/rarevalues_test.go`.

**Cost.** None.
