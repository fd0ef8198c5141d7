# A CHAR that is filled by a default or a generation expression keeps its trailing spaces, so searches miss it and a unique key takes a duplicate

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients, comparing hand-written and generated SQL with MySQL 9.6, model-run, at 66ac8b7.

**How it showed.** A `CHAR` that was filled by `DEFAULT 'a '` had the length 2.

**Cause.** Only the values that a statement assigned were trimmed.

**Fix.** Defaults and generated values pass the same conversion as all others: see [one write
path](../one-write-path.md).

**Test.** `TestACopyOrAChangeKeepsItsRules` in `internal/sql/compat/storedconversions_test.go`. It was seen to fail on
the code of 66ac8b7.

**Cost.** None.
