# A generated value depends on the collation of the connection that writes or merges the row

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a model-run test of leads from earlier tests, at cffe5d5.

**How it showed.** `CONCAT(a, 'e') = CONCAT(b, 'E')` was stored as 1 from one connection, and as 0 from another.

**Cause.** The texts of a stored expression were parsed in the writer's session, and took its collation.

**Fix.** They have the server's default collation. A column's own still comes first.

**Test.** `TestAFormulaIgnoresTheCollationOfTheConnection` in `internal/sql/compat/mergedvalues_test.go`, which fails
without the fix.

**Cost.** Values that are stored already stay until one of their inputs changes.
