# After a column gets another type or collation, an index on an expression of it hides rows

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a model-run comparison of schema changes with MySQL 9.6, at adbe729a.

**How it showed.** With an index on `(LOWER(s))`, `s` was given a collation that ignores case, and `LOWER(s) = 'E'` missed `'e'`. With one on
`(a + 1)`, `a` became a `DECIMAL`, and `a + 1 = 8.4` missed 7.4. After `CONVERT TO`, an index on `(s COLLATE utf8mb4_bin)` found too many.

**Cause.** The hidden column behind the expression keeps its type, as it does in MySQL and Dolt, and the engine makes the condition a range of
that column. It did so even for an index that is only scanned.

**Fix.** Such an index takes a range only if its expression is a cast to a number or a date, or is of a kind that is searched and has the
collation of all that it reads. Retyping the column in `ALTER TABLE` was weighed: it would not mend a table that Dolt or an earlier release has altered,
and would make a unique index stricter than MySQL's.

**Test.** `TestAnIndexOnAnExpressionHidesNoRowOnceItsColumnHasAnotherType` in `internal/sql/compat/tableexpressions_test.go`, which fails
without the fix.

**Cost.** Such a search scans, until the index is dropped and made again.
