# A float from a correlated subquery of a derived table gains digits in a text

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of [the fix of such digits](rare-texts-lack-digits.md). No release had it.

**How it showed.** `SELECT CONCAT(v) FROM (SELECT (SELECT f FROM t u WHERE u.id = t.id) v FROM t) d` gave 1.100000023841858, and MySQL 9.6 gives 1.1.
`CONCAT(MAX(IF(c, f, IFNULL(f, 0))))` was refused.

**Cause.** MySQL does not merge a derived table that has such a subquery among its results, or a `HAVING`. `fillsTemporaryTable`
(`typing/chosenfloats.go`) lacked both.

**Fix.** It has them, and looks only at the table's own query. The `MIN` or `MAX` of a computed float keeps its digits in a temporary table too.

**Test.** `TestAnAggregateOfChosenFloatsIsSpeltAsTheyAre` in `internal/sql/compat`.

Of 190 such queries, six still have other digits than in MySQL, whose answer there goes by its plan. It spells a plain float's `MAX` in a group with
all digits if an index or a merged table gives the rows. It cuts a subquery's text short if that passes `DISTINCT` or a window.

**Cost.** None.
