# A BOOLEAN or TINYINT(1) column is described with length 4, so JDBC gives an Integer and not a Boolean

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients, comparing hand-written and generated SQL with MySQL 9.6, model-run, at 66ac8b7.

**How it showed.** JDBC gave an `Integer` for a `BOOLEAN`.

**Cause.** The column's description had the length 4, and drivers look for 1.

**Fix.** A `TINYINT(1)` is described with the length 1.

**Test.** `TestAColumnIsDescribedWithItsRealTable` in `internal/sql/server/descriptions_test.go`. It was seen to fail on
the code of 66ac8b7.

**Cost.** None.
