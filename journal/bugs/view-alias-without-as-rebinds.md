# A new view changes its rows with `ADD COLUMN` if an alias has no `AS`

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL, at 34803198. 49fb151c has it too.

**How it showed.** `SELECT id, lanes width FROM roads ORDER BY -width DESC LIMIT 1` gave another row once `roads` gained a column `width`. A view
of `a NATURAL JOIN b NATURAL JOIN c` got error 1052 once `b` gained a column that `a` and `c` shared. MySQL 9.6 keeps both answers.

**Cause.** The parser's positions of a result are off by the token that it has looked ahead, so `sourceOf` (`naming/viewnames.go`) did not find the
text that should replace the alias. And a list after `USING` does not say which table of a side it means.

**Fix.** The tokens around those positions are tried until they parse as the result. A join by names that has several tables on one side is
stored with `ON`.

**Test.** `TestAViewMeansWhatItMeantWhenItWasMade` in `internal/sql/compat`.

**Cost.** `SHOW CREATE VIEW` has the `ON`. A view keeps its `USING` if a subquery in `ORDER BY` or `HAVING` uses a shared name that is an alias too.
It can still get error 1052 later, but no other rows.
