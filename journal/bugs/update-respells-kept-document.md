# `SET j = CASE ... THEN 'text' ELSE j END` rewrites the decimals of the documents that it should keep

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL, as a lead. 9cc68fa did not have it.

**How it showed.** A stored `[1.50]` became `[1.5]`, and its row counted as changed.

**Cause.** Such a `CASE` gives a text, as in MySQL, and the column read that anew, with a double for the decimal.

**Fix.** A document that is set to its own text stays.

**Test.** `TestADocumentThatIsSetToItsOwnTextStays` in `internal/sql/compat/keptdocuments_test.go`, which fails without the fix.

**Cost.** An `UPDATE` that gives a text to a JSON column prints the old document once more.
