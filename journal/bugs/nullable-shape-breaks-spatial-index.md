# A MODIFY lets a spatially indexed column take NULL, and searches then fail

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** After one row without a shape, searches by place failed with "malformed row data", and the dump did not load.

**Cause.** The engine judges only the clause of an `ALTER TABLE`, not the table that results.

**Fix.** It gets error 1252 from the [one check of definitions](../merged-definitions.md). A table that is already so is scanned instead, until the column is `NOT NULL` again.

**Test.** `TestAnAlterIsRefusedWhatANewTableWouldBe` and `TestASpatialIndexThatAnEarlierReleaseLetTakeNullStillAnswers`.

**Cost.** Searches of such an old table read all of it.
