# A long list of rows with an `ENUM`, a date or a year compares every row with every item

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL, at b8a9ce93.

**How it showed.** `(user_id, status) IN (...)` with 1,000 pairs took 169 s on 100,000 rows, and 0.3 s in 9cc68fa.

**Cause.** Such a list became an `OR` of its rows, and used no index unless all its columns could.

**Fix.** Members and years have keys, a list of rows stays a list when its constants are converted, and an index is
searched by those columns that it can serve.

**Test.** `TestALongListOfRowsIsHashedWhateverItsColumnsAre` and `TestALongListOfRowsIsHashedForAComputedDate`
in `internal/sql/compat/joinkeys_test.go`.

**Cost.** None.
