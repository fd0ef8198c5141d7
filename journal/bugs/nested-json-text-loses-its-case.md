# `IFNULL` of a document's text from a view or derived table ignores case

- **Root:** 6
- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of the fixes to collations, at 3db4254.

**How it showed.** `SELECT ... FROM (SELECT IFNULL(x, 'none') AS y FROM v) d WHERE y = 'paid'` also found `'Paid'`,
where the view's `x` was `j->>'$.k'`. It is a regression.

**Cause.** Probably [the mend](json-text-in-subquery-overrides-collation.md) that ranks a reference to a document's text
with a literal. In that tie `IFNULL` does not keep the binary collation. That was not traced.

**Fix.** None, and none was tried. The fix was not undone, since [the bug behind
it](listed-texts-override-column-collation.md) deleted rows that it should have kept.

**Test.** `TestIfNullKeepsTheCaseOfADocumentsText` in `internal/sql/compat`, an expected failure.

**Cost.** None.

**Known issue.** On a case-insensitive connection, `IFNULL` of a document's text (`j->>'$.k'`) that comes from a view or
a derived table is sorted, grouped and compared without regard to case. Release 9cc68fa and MySQL heed it. Write
`COALESCE`.
