# `CREATE TABLE ... SELECT` loses defaults, and makes a constant a `TINYINT`

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL statements.

**How it showed.** With `ORDER BY` the copy had no defaults, so later inserts stored NULL. `0 AS n` could not hold 1000.
A query that begins with `WITH` was a syntax error, and `NULL AS n` was refused.

**Cause.** The engine takes the columns from the plan's schema, which loses a default at a sort, and has a literal's
narrowest type.

**Fix.** Each result is traced to its column or expression (`compat/copiedcolumns.go`). A `WITH` becomes a derived
table.

**Test.** `TestCreateSelectKeepsDefaultsAndGivesConstantsRoom` in `internal/sql/compat/createselect_test.go`.

**Cost.** None.
