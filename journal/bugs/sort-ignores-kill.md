# A sort by an expression ignores max_execution_time, KILL and SIGTERM

- **Root:** 9
- **Grade:** 2
- **State:** fixed

**Found by** a test of rights and limits, model-run, at 9cc68fa.

**How it showed.** A sort of 100,000 rows by `REGEXP_REPLACE` ran on after all three.

**Cause.** go-mysql-server computes the keys again for each comparison, and never looks at its context.

**Fix.** Each comparison of a sort looks at the context (`internal/sql/compat/execution/sorts.go`).

**Test.** `TestLongWorkEndsWithItsStatement` in `internal/sql/server/stopping_test.go`. It was seen to fail without the
fix.

**Cost.** None.
