# A statement in planning outlasts KILL, and also keeps SIGTERM from stopping the node

- **Root:** 9
- **Grade:** 2
- **State:** fixed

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

Twenty shapes of statement were then timed at up to 50,000 terms under `max_execution_time`. Two grew faster than their
square. A chain of set operations took the cube of its depth, 518 s for 2,000. A run of one kind of `UNION` is now a
shallow tree, and any other chain is bounded (`longunions.go`). The search for an order of joins now ends when its
statement is stopped. Results and assignments are bounded as columns are. Parsing still cannot be interrupted, and takes
time in proportion to the statement's size.

**Test.** `TestAPlanThatDoublesAtEachStepIsRefused` in `internal/sql/server/depth_test.go`,
`TestAShutdownLeavesBehindWhatCannotBeStopped` in `stopping_test.go` beside it, and
`TestWhatWouldTakeForEverToPlanIsRefused` in `internal/sql/compat/bounds_test.go`. Each was seen to fail without the
fix. `TestALongRunOfUnionsIsPlannedInProportionToItsLength`, in the last file, counts allocations.

**Cost.** The bounds refuse statements that were answered slowly before.

**Tries that failed.** Measuring the plan alone is too late: the step that finds names already walks each use.
