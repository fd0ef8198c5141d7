# An `IN` list of quoted values on a binary or fractional column compares every row with every item

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes to SQL, at eb30e0f.

**How it showed.** 3,000 items on 30,000 rows took over 2 s, and 0.03 s in 9cc68fa. So did a list of mixed kinds, and
one of rows.

**Cause.** `keysOfItem` declined a literal of another kind than the column, and one such item kept the whole list from
being hashed. Of a list of rows the engine left an `OR` for each item.

**Fix.** Such literals have keys. A list is split into one hashed list for each way of comparing, and a plain one for
the rest. A list of rows is tested as it was written.

**Test.** `TestALongListIsNotComparedWithEachRowNorWithItself` in `internal/sql/compat/joinkeys_test.go` counts
allocations. `TestAListOfSeveralKindsAgreesWithItsEqualities` checks the answers.

**Cost.** None.
