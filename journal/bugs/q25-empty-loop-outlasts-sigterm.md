# A pushed procedure with an empty loop outlasts KILL and SIGTERM

- **Root:** 9
- **Grade:** 2
- **State:** fixed

**Found by** a review of the SQL layer (`journal/sql-review.md`), and shown by an independent, model-run script at
9cc68fa.

**How it showed.** `l: LOOP ITERATE l; END LOOP` held a core until the process was killed.

**Cause.** go-mysql-server's interpreter never looks at its context, and we could stop it only when it evaluated
something.

**Fix.** [Our own interpreter](procedure-variables-have-no-type.md) looks at the context in each round of a loop
(`internal/sql/engine/storedproc/flow.go`).

**Test.** `TestALoopThatEvaluatesNothingCanBeKilled` in `internal/sql/server/stopping_test.go`. It was seen to fail
without the fix.

**Cost.** None.
