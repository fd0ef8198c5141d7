# Long generated runs still differ from MySQL

- **Root:** 6
- **Grade:** 3
- **State:** partly fixed

**Found by** generated SQL against MySQL, before 9cc68fa.

**How it showed.** A few in 10,000 subqueries, and ten in 225,000 spatial expressions, differ and are read by hand.

**Cause.** MySQL 9.6 is wrong too, so a difference does not say whose fault it is. Four runs of fresh seeds avoided
nothing. A model read each silent difference.

| Seeds | Build | Statements | Silent differences | Ours | Refused in 1,000 |
|---|---|---|---|---|---|
| 200001 to 200400 | b8a9ce93 | 59,983 | 5 | 0 | 0.37 |
| 300001 to 300600 | 86dff0f3 | 90,047 | 2 | 0 | 0.59 |
| 400001 to 401000 | a3a30bb0 | 149,995 | 6 | [1](min-of-interleaved-ranges.md) | 0.39 |
| 500001 to 501000 | f689b0f7 | 150,512 | 8 | [1](having-misses-renamed-column.md) | 0.43 |

Of five earlier seeds, [243](member-from-window-sorts-by-number.md) and
[7056](date-text-ignores-connection-collation.md) were ours, 55 and 8115 were MySQL's, and 3085 no longer differs.

MySQL matches NULLs for `a = b AND a <=> b`, loses the order of a `WITH` that is joined to itself, goes by an `ENUM`'s
number when `MIN` uses an index, misorders `IN` with `ORDER BY ... DESC LIMIT`, keeps the last row's aggregate in a
correlated subquery, and loses rows or aggregates in a side of a `UNION`.

**Fix.** Our four faults are mended. No run was made after the last of them, and the spatial runs were not repeated. Two
statements of the last run, seeds 500057 and 500194, were stopped after 5 s on loaded cores, where MySQL took less than
1 s. They were not traced.

**Test.** Each fault has its own. `TestEveryPlanAnswersAsNestedScansDo` judges joins and subqueries without MySQL. No
test shows the two slow statements.

**Cost.** None.

**Known issue.** About one generated statement in 150,000 has had a wrong answer through a fault of ours. Those are
mended, but more may remain. About as many take seconds on small tables, such as a `LATERAL` table in a correlated
subquery. `max_execution_time` stops them.
