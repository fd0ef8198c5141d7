# `IFNULL` of a document's text from a view or derived table ignores case

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes to collations, at 3db4254.

**How it showed.** `SELECT ... FROM (SELECT IFNULL(x, 'none') AS y FROM v) d WHERE y = 'paid'` also found `'Paid'`,
where the view's `x` was `j->>'$.k'`. It is a regression.

**Cause.** Probably [the mend](json-text-in-subquery-overrides-collation.md) that ranks a reference to a document's text
with a literal. In that tie `IFNULL` does not keep the binary collation. That was not traced.

**Fix.** [One pass](../one-rule-of-collations.md) carries a text's collation and coercibility through derived tables, so the document's
`utf8mb4_bin` wins the tie with the literal.

**Test.** `TestIfNullKeepsTheCaseOfADocumentsText` in `internal/sql/compat`.

**Cost.** None.
