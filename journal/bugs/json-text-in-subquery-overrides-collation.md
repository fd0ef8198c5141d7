# A subquery's text from a document overrides a column's collation

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of [a fresh fix](listed-texts-override-column-collation.md). No release had it.

**How it showed.** With a case-insensitive `email`, `email IN (SELECT doc->>'$.email' FROM events)` missed rows, and a `DELETE` with
`NOT IN` removed them. So it was with `= (SELECT @wanted FROM events)`.

**Cause.** The fix ranked whatever it could not trace to literals with a column, and so its binary collation won.

**Fix.** A plain subquery's result keeps the rank that it had, unless it aggregates a column. A document, a variable and `DATABASE()` count
as sources that yield (`compat/coercibletexts.go`), which mends joins with such a derived table too.

**Test.** `TestATextFromADocumentOrAVariableYieldsToAColumn` in `internal/sql/compat`. Of 4,664 generated comparisons, 222 now agree with MySQL that did
not before the two fixes. Three no longer do: a derived table's `MAX` of such a text [yields here, and not there](rare-comparisons-of-texts-differ.md).

**Cost.** None.
