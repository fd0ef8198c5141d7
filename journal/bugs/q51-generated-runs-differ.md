# Long generated runs still differ from MySQL

- **Root:** 6
- **Grade:** 3
- **State:** open

**Found by** generated SQL against MySQL, before 9cc68fa.

**How it showed.** A few in 10,000 subqueries, and ten in 225,000 spatial expressions, differ and are read by hand.

**Cause.** MySQL 9.6 is wrong too, so a difference does not say whose fault it is. 1,000 fresh seeds of everyday
statements, about 150,000, gave 15 silent differences with our own planner. One was ours, `USING` in a view, which is
still open. In the others MySQL's answer is wrong by reading: it matches NULLs for `a = b AND a <=> b`, loses the order of a
`WITH` table that is joined to itself, or goes by an `ENUM`'s number when `MIN` uses an index.

**Fix.** `TestEveryPlanAnswersAsNestedScans` judges joins and subqueries without MySQL. The spatial runs were not
repeated.

**Test.** None can show it: no statement is known for which the fault is ours.

**Known issue.** About one generated statement in 10,000 gets another answer than from MySQL 9.6. Those that were read
are MySQL's faults, but others may be ours.
