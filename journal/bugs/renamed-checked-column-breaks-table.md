# `CHANGE` of a column that a check reads leaves the table unusable

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** 10,000 generated `ALTER TABLE` statements beside MySQL 9.6.

**How it showed.** After `CHANGE b z INT` beside `CHECK (b < 10)`, every write and `SHOW CREATE TABLE` got error 1054.

**Cause.** The engine looks at the checks only for `RENAME COLUMN`, and we looked only at those that it cannot see.

**Fix.** Every rename of such a column gets error 3959, as in MySQL.

**Test.** `TestAColumnThatACheckReadsKeepsItsName` in `internal/sql/compat/alterdependents_test.go`.

**Cost.** None.
