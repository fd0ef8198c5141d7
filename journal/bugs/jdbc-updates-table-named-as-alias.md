# A column's description gives the alias as its real table, so JDBC's updateRow() overwrites the row of another table

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** a test of SQL clients, comparing hand-written and generated SQL with MySQL 9.6, model-run, at 66ac8b7.

**How it showed.** After `SELECT * FROM a AS b`, JDBC's `updateRow()` wrote to the table `b`.

**Cause.** A column's description gave the alias as `org_table`.

**Fix.** `engine/realnames.go` reads the real names from the query's `FROM`. A column of a derived table, a common table
expression or a `UNION` names no table, so a driver refuses to update it.

**Test.** `TestAColumnIsDescribedWithItsRealTable` in `internal/sql/server/descriptions_test.go`. It was seen to fail on
the code of 66ac8b7.

**Cost.** A column with an alias of its own still names no table, where MySQL gives its real one.
