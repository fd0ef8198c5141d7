# Any second index is called a duplicate

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run comparison with MySQL 9.6, at 10173b19.

**How it showed.** Warning 1831 told users to drop an index on other columns.

**Cause.** The engine compares only the number of columns.

**Fix.** Its warning is dropped, and the table gives one for an index on the same columns. At first none was given, which the engine's own suite noticed.

**Test.** `TestIndexesOnOtherColumnsAreNoDuplicates` in `internal/sql/compat`.
