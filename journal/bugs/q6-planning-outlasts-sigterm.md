# A statement in planning outlasts KILL, and also keeps SIGTERM from stopping the node

- **Root:** 9
- **Grade:** 2
- **State:** partly fixed

**Found by** a review of the SQL layer (`journal/sql-review.md`), and shown by an independent, model-run script at
9cc68fa.

**How it showed.** 40 tables of a `WITH`, each of which joins the one before twice, held a core for good. So did a table
of 20,000 columns.

**Cause.** go-mysql-server's planner never looks at its context, and visits a shared part once for each use. The
shutdown waited for all statements with no bound.

**Fix.** Uses of a table through `WITH` and views are counted before planning, and the size of the plan before it is
optimized. The optimizer ends between two rules once its statement is stopped. Columns of a table or of a compared row,
tables in a join, and `BETWEEN` or `CASE` in each other's operand are bounded (`internal/sql/compat/bounds.go`). A
shutdown leaves behind a statement that has not ended 4 s after it was cancelled.

**Test.** `TestAPlanThatDoublesAtEachStepIsRefused` in `internal/sql/server/depth_test.go`,
`TestAShutdownLeavesBehindWhatCannotBeStopped` in `stopping_test.go` beside it, and
`TestWhatWouldTakeForEverToPlanIsRefused` in `internal/sql/compat/bounds_test.go`. Each was seen to fail without the
fix. What is left shows only as a delay, so no test without a clock can show it.

**Cost.** The bounds refuse statements that were answered slowly before.

**Tries that failed.** Measuring the plan alone is too late: the step that finds names already walks each use.

**Known issue.** One step of planning cannot be interrupted, so a statement with thousands of `UNION`s or terms can
outlast `KILL` and `max_execution_time` until that step ends. It does not hold up a shutdown.
