# Each level of a scalar subquery over a derived table or view doubles the planning

- **Root:** 9
- **Grade:** 2
- **State:** fixed

**Found by** a test of rights and limits, model-run, at 9cc68fa.

**How it showed.** 15 levels of `SELECT (SELECT id FROM (...) q) id` had no answer in 20 s.

**Cause.** go-mysql-server puts a result that has a name in two projections, one for the client and one for other
clauses to refer to. So each level doubled the plan.

**Fix.** The second copy of a subquery is dropped where the projections adjoin and nothing refers to it
(`internal/sql/limits/aliases.go`).

**Test.** `TestNestingDoesNotDoubleTheWork` in `internal/sql/server/stopping_test.go`. It was seen to fail without the
fix.

**Cost.** Levels that each also have an `ORDER BY` or a `HAVING` still double. They end with their statement, and about
14 are refused as too large.
