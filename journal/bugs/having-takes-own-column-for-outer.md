# A subquery's `HAVING` reads its own table's column for the outer query's

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a model-run comparison with MySQL, while tracing [error 1146 in `HAVING`](q51-generated-runs-differ.md).

**How it showed.** `SELECT id FROM u WHERE EXISTS (SELECT 1 FROM a GROUP BY a.id HAVING MIN(a.x) < x - 10)` found no row. The
last `x` is neither a result nor grouped, so in MySQL it is `u.x`. With an aggregate of a joined table, or a `GROUP_CONCAT`, any
outer column without its table gave error 1146.

**Cause.** A condition with a name that the query does not know was left to the engine, which goes by names alone.

**Fix.** Such a name gets the outer table's, and the condition then goes the way of any other (`compat/havingouter.go`). If the
subquery has a table of that name too, and aggregates a column of that name, the statement gets error 1235.

**Test.** `TestANameThatHavingDoesNotKnowIsAnOuterQuerys` in `internal/sql/compat`.

**Cost.** None.
