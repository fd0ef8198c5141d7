# A join after `WHERE id IN (list)` scans the whole other table for each key, so an ORM's eager load runs for minutes or hours

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of outside test suites beside MySQL, model-run, at 9cc68fa.

**How it showed.** 100,000 roads have 200,000 signs, with an index on `road`. `SELECT COUNT(s.id) FROM roads r LEFT JOIN
signs s ON s.road = r.id WHERE r.id IN (...)`, with 5,000 keys. An inner join does the same. No answer in 40 s. The time
is the number of keys times the rows of `signs`, whose index is not used. With `r.id < 5000` it takes a moment.

**Cause.** At 9cc68fa: The planner takes a list on a unique key for one row (go-mysql-server,
sql/memo/rel_props.go:457), and has no statistics for the other index (internal/sql/engine/engine.go:148). So a plain
nested loop looks cheapest. `EXPLAIN PLAN` shows it; the rest was read.

**Fix.** [Our own planner](../our-own-join-planner.md) never joins on an equality by nested scans, whatever it guesses
of the sizes.

**Test.** `TestAJoinOnEqualityNeverComparesAllPairs` in `internal/sql/compat/planner_test.go`. It checks plans, and was
not run without the fix. The bug's script was.

**Cost.** None.
