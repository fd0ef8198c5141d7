# Long generated runs still differ from MySQL

- **Root:** 6
- **Grade:** 3
- **State:** fixed; no wrong answer is open

**Found by** generated SQL against MySQL, before 9cc68fa.

**How it showed.** A few in 10,000 subqueries, and ten in 225,000 spatial expressions, differ and are read by hand.

**Cause.** MySQL 9.6 is wrong too, so a difference does not say whose fault it is. Six runs of fresh seeds avoided
nothing. A model read each silent difference.

| Seeds | Build | Statements | Silent differences | Ours | Refused in 1,000 |
|---|---|---|---|---|---|
| 200001 to 200400 | b8a9ce93 | 59,983 | 5 | 0 | 0.37 |
| 300001 to 300600 | 86dff0f3 | 90,047 | 2 | 0 | 0.59 |
| 400001 to 401000 | a3a30bb0 | 149,995 | 6 | [1](min-of-interleaved-ranges.md) | 0.39 |
| 500001 to 501000 | f689b0f7 | 150,512 | 8 | [1](having-misses-renamed-column.md) | 0.43 |
| 600001 to 600600 | 41a8bc77 | 89,596 | 4 | 0 | 0.56 |
| 700001 to 701000 | ba63629a | 149,315 | 10 | 0 | 0.39 |

Of five earlier seeds, [243](member-from-window-sorts-by-number.md) and
[7056](date-text-ignores-connection-collation.md) were ours, 55 and 8115 were MySQL's, and 3085 no longer differs.

MySQL matches NULLs for `a = b AND a <=> b`, loses the order of a `WITH` that is joined to itself, goes by an `ENUM`'s
number when `MIN` uses an index, misorders `IN` with `ORDER BY ... DESC LIMIT`, keeps the last row's aggregate in a
correlated subquery, and loses rows, aggregates or a `DISTINCT` in a side of a `UNION`. It drops the `DISTINCT` of an
`EXISTS` that has an `OFFSET`, finds a constant on the empty side of a `LEFT JOIN`, compares `NULLIF` of a date as a text,
and misorders groups by a key with an `EXISTS`.

**Fix.** Our four wrong answers are mended, and the two later runs had none. They showed
[an internal error](case-of-member-from-union.md), which is mended, and in seeds 600304 and 600486 a `HAVING` that gets
error 1146. That condition was left to the engine, since it named a subquery with a `HAVING` of its own. Such a subquery
is now written out if it is small, and an `AND` in parentheses is split. The spatial runs were not repeated. Seeds 500057, 500194, 600137 and one of the last run each
have a statement that was stopped after 5 s on loaded cores. The first three [end with the right answers](../leads-values.md).

Error 1146 was left in two cases, in which the engine still resolved the condition:

- **An outer table with a namesake in the subquery.** The inner table now gets a private alias, since its names are all in one query.
  If that query has subqueries of its own, nothing is renamed, and the statement may be refused.
- **The alias of a random value.** It now stays a name in the moved condition. That alone gave wrong rows, since the engine draws again
  for an alias inside an expression of `ORDER BY`. So the value is computed below the condition. An alias with a capital, which the
  engine misses there, is still refused.

**Test.** Each fault has its own. `TestEveryPlanAnswersAsNestedScansDo` judges joins and subqueries without MySQL. The tests
`TestHaving...` in `internal/sql/compat/rarevalues_test.go` have the cases of error 1146. No test shows the slow statements.

**Cost.** None.

**The rates.** About one generated statement in 350,000 has had a wrong answer through a fault of ours. Those are mended, but
more may remain. One in 100,000 takes seconds on small tables, such as a `LATERAL` table in a correlated subquery;
`max_execution_time` stops it.
