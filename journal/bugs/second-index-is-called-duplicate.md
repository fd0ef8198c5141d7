# Any second index is called a duplicate

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run comparison with MySQL 9.6, at 10173b19.

**How it showed.** Warning 1831 told users to drop an index on other columns.

**Cause.** The engine compares only the number of columns.

**Fix.** The warning is never given, so a true duplicate has none either.

**Test.** `TestIndexesOnOtherColumnsAreNoDuplicates` in `internal/sql/compat`.
