# A prepared statement's literals take the collation of each run

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of drivers and SQL beside MySQL 9.6, at 49fb151c.

**How it showed.** `IF(paid, 'Paid', 'Open') = 'open'` lost its row after `SET NAMES ... COLLATE utf8mb4_bin`.

**Cause.** A statement kept its database and its `sql_mode`, but no collation.

**Fix.** It keeps that too. While that differs from the session's, a write neither follows nor leaves a recipe.

**Test.** `TestAPreparedStatementKeepsTheCollationOfItsLiterals` in `internal/sql/server/parameters_test.go`.

**Cost.** None.
