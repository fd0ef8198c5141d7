# With sql_mode = '', an empty text for a number or an AUTO_INCREMENT key gets 1366; 9cc68fa and MySQL store 0 or the next key (regression of ccab689)

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** a test of SQL clients, reading the fixes and comparing with 9cc68fa and MySQL 9.6, at eb30e0f.

**How it showed.** With `sql_mode = ''`, an empty text for a number got error 1366. No release had this.

**Cause.** The one write path refused it whatever the mode.

**Fix.** Without strict mode it is 0, with a warning, in `compat/fit.go`. Other values that do not fit are refused as
before.

**Test.** `TestAnEmptyTextIsZeroWithoutStrictMode` in `internal/sql/compat/fit_test.go`. The report's script was seen to
fail before the fix.

**Cost.** None.
