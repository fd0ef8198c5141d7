# `SET j = CASE ... THEN 'text' ELSE j END` rewrites the decimals of the documents that it should keep

- **Root:** 7
- **Grade:** 2
- **State:** partly fixed

**Found by** an independent, model-run test of SQL, as a lead. 9cc68fa did not have it.

**How it showed.** A stored `[1.50]` became `[1.5]`, and its row counted as changed.

**Cause.** Such a `CASE` gives a text, as in MySQL, and the column read that anew, with a double for the decimal.

**Fix.** A document that is set to its own text stays.

**What is left.** The fix goes by the text, so `SET j = '[1.50]'` over `JSON_ARRAY(1.50)` now changes no row. MySQL 9.6 counts it, and stores `[1.5]`,
as adbe729a did. An independent, model-run test found that, and no fix was tried. The number is the same, and the old fault rewrote rows that were to stay.

**Test.** `TestADocumentThatIsSetToItsOwnTextStays` in `internal/sql/compat/keptdocuments_test.go`, which fails without the fix. Its last case is the expected failure.

**Cost.** An `UPDATE` that gives a text to a JSON column prints the old document once more.

**Known issue.** An `UPDATE` that sets a JSON column to the very text of its document changes no row, so a decimal such as 1.50 stays. MySQL counts
the row, and stores 1.5. Assign `CAST(text AS JSON)`.
