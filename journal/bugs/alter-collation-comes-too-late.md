# A default collation in an `ALTER TABLE` of several clauses reaches the wrong columns

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL, as a lead, and then a comparison with MySQL 9.6.

**How it showed.** Columns that the statement defined before `DEFAULT COLLATE` got the old default. `DEFAULT COLLATE a,
CONVERT TO ... COLLATE b` converted the columns to `a`.

**Cause.** The clauses ran in their order, and the syntax does not tell `CONVERT TO` from a default.

**Fix.** The collation runs first. The tokens tell which clause is the `CONVERT TO` (`compat/conversion.go`). As in MySQL, it holds for all
texts, also for those that the statement defines with another collation, and the last collation that is named is the table's default.

**Tries that failed.** `CONVERT TO` beside a default collation got error 1235. That refused a common way to write a migration,
which 9cc68fa ran.

**Test.** `TestANewDefaultCollationHoldsForTheWholeStatement` and `TestAConversionHoldsForTheColumnsAndTheLastCollationForTheTable` in
`internal/sql/compat/altersteps_test.go`. Both fail without the fix.

**Cost.** None.
