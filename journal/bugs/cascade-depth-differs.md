# A cascade of exactly 15 levels ends otherwise than in MySQL

- **Grade:** 3
- **State:** fixed

**Found by** the engine's own tests, and a model-run comparison of chains and rings of 12 to 18 rows, over 1 to 5 tables, with MySQL 9.6 under
`innodb_native_foreign_keys`. Without that setting MySQL agreed for one table, and left orphans over several.

**How it showed.** A ring of 15 rows over several tables was deleted, where MySQL gives error 3008. A chain of 15 rows in one table got that error, where
MySQL deletes it.

**Cause.** InnoDB counts the way back to a row that it is deleting as a level. The engine allows one level less in a table that it is told is cyclical,
whatever its rows are, and it was told so of each table that refers to itself.

**Fix.** The last level looks for a way back to the rows above it (`table/cascadelevels.go`).

**Test.** `TestACascadeGoesFifteenLevelsDeep`, seen to fail. `TestSuite` no longer skips its ring.

**Cost.** None.
