# Three writes store other values than MySQL's, with no error

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** 3.00 for 3.45; 3 for the `DOUBLE` 2.5; NULL in a formula over a NULL that `IGNORE` had replaced.

**Cause.** The engine reads a query's column from the new row, rounds a double away from zero, and replaces a NULL last.

**Fix.** [One write path](../one-write-path.md): an upsert sees the query's own row, and formulas see the stored values.

**Test.** `TestAnUpsertReadsTheRowsThatItNames` in `internal/sql/compat/writes_test.go`, and
`TestAValueIsFittedAlikeOnEveryRoute` in `internal/sql/compat/fit_test.go`, and `TestRulesSeeTheValuesThatAreStored` in
`internal/sql/compat/fit_test.go`. The test as a whole was seen to fail on the code of 9cc68fa.

**Cost.** None.
