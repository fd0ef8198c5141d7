# `SET j = CASE ... THEN 'text' ELSE j END` rewrites the decimals of the documents that it should keep

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL, as a lead. 9cc68fa did not have it.

**How it showed.** A stored `[1.50]` became `[1.5]`, and its row counted as changed.

**Cause.** Such a `CASE` gives a text, as in MySQL, and the column read that anew, with a double for the decimal.

**Fix.** When an `IF`, `CASE`, `IFNULL` or `COALESCE` is assigned to a JSON column, each branch is converted by itself, so
`ELSE j` stays a document (`functions.KeepingDocuments`).

The first fix kept a document that was set to its own text. So `SET j = '[1.50]'` over `JSON_ARRAY(1.50)` changed no row, where
MySQL stores `[1.5]`. Where a value came from decides, and its text cannot tell that.

**Test.** `TestADocumentThatIsSetToItsOwnTextStays` in `internal/sql/compat/keptdocuments_test.go`.

**Cost.** None.
