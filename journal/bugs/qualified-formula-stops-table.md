# A formula that Dolt stored with its table's name stops the table

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test with Dolt 2.3.0, at 790b9cba. It was in no release.

**How it showed.** After Dolt's `CREATE UNIQUE INDEX`, a push of a table with an indexed formula failed for good, or its searches and writes got error 1105.

**Cause.** Dolt then stores `roads`.`tags` for `tags`. The check of an index resolved that under the index's name.

**Fix.** A table's name is taken off its columns when the schema is read.

**Test.** `TestAFormulaThatNamesItsTableOutlastsThatName` in `internal/sql/table`.
