# A default collation in an `ALTER TABLE` of several clauses reaches the wrong columns

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL, as a lead, and then a comparison with MySQL 9.6.

**How it showed.** Columns that the statement defined before `DEFAULT COLLATE` got the old default. `DEFAULT COLLATE a,
CONVERT TO ... COLLATE b` converted the columns to `a`.

**Cause.** The clauses ran in their order, and the syntax does not tell `CONVERT TO` from a default.

**Fix.** The collation runs first. `CONVERT TO` beside a default collation gets error 1235.

**Test.** `TestANewDefaultCollationHoldsForTheWholeStatement` in `internal/sql/compat/altersteps_test.go`, which fails
without the fix.

**Cost.** That rare pair is refused.
